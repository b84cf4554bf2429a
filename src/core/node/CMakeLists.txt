keyspan_library(node ks_council ks_links ks_pages ks_replication ks_sysv absl::statusor)
