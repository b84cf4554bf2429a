keyspan_library(x86 ks_base fmt::fmt Zydis)
