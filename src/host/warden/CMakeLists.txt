keyspan_library(warden ks_bpf ks_fuse ks_os ks_model absl::statusor)
keyspan_bpf(moves)
keyspan_bpf(stray_search stray_search_call.h)
keyspan_bpf(gate_line gate_line_call.h)
