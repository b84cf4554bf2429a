keyspan_library(bpf ks_os bpf)
