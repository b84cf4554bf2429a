keyspan_library(transport ks_model ks_os OpenSSL::SSL IPSec_MB absl::strings)
# Or libipsec-mb defines names such as SHA1, which OpenSSL has too.
target_compile_definitions(ks_transport PRIVATE NO_COMPAT_IMB_API_053)
