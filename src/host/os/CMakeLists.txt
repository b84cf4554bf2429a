keyspan_library(os ks_base Threads::Threads)
