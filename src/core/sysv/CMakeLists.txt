keyspan_library(sysv ks_model xxhash)
