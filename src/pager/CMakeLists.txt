keyspan_library(pager ks_os ks_pages ks_programs ks_sysv Threads::Threads)
