keyspan_library(pages ks_model)
