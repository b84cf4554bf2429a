keyspan_library(listings ks_fuse ks_programs)
