keyspan_library(pager ks_bpf ks_os ks_pages ks_programs ks_sysv Threads::Threads)
keyspan_bpf(address_space address_space_call.h)
keyspan_bpf(page_refs page_refs_call.h)
keyspan_bpf(lock_watch lock_watch_call.h)
