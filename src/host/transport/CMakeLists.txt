keyspan_library(transport ks_model ks_os OpenSSL::SSL IPSec_MB absl::strings)
