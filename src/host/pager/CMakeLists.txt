keyspan_library(pager ks_bpf ks_os ks_pages ks_programs ks_sysv Threads::Threads)
keyspan_bpf(address_spaces/address_space address_spaces/address_space_call.h
  address_spaces/thread_walk.bpf.h ../bpf/find_thread.bpf.h)
keyspan_bpf(futex/sleepers futex/sleepers_call.h address_spaces/thread_walk.bpf.h)
keyspan_bpf(futex/unlock_watch)
keyspan_bpf(io_holds/page_refs io_holds/page_refs_call.h)
keyspan_bpf(silence/silence silence/silence_call.h address_spaces/thread_walk.bpf.h)
keyspan_bpf(storage/enclosure storage/enclosure_call.h)
keyspan_bpf(storage/lock_watch storage/lock_watch_call.h)
