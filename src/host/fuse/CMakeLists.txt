keyspan_library(fuse ks_os)
