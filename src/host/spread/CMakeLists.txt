keyspan_library(spread ks_os)
