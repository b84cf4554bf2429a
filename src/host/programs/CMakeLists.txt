keyspan_library(programs ks_bpf ks_fuse ks_os ks_model ks_sysv ks_x86 absl::statusor absl::node_hash_map)
keyspan_bpf(stamp stamp_call.h ../bpf/find_thread.bpf.h)
