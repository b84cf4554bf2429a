keyspan_library(programs ks_os ks_model ks_sysv absl::statusor absl::node_hash_map)
