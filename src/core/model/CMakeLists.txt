keyspan_library(model ks_base)
