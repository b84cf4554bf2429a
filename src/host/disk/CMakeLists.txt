keyspan_library(disk ks_os xxhash Threads::Threads)
