keyspan_library(warden ks_os ks_model absl::statusor)
