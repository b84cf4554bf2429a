keyspan_library(replication ks_model)
