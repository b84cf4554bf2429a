keyspan_library(links ks_model)
