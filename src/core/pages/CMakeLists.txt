keyspan_library(pages ks_model ks_x86)
