keyspan_library(council ks_model)
