keyspan_library(transport ks_model ks_os OpenSSL::SSL absl::strings)
