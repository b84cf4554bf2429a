keyspan_library(profile ks_pager ks_programs xxhash)
