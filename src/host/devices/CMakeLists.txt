keyspan_library(devices ks_os ks_sysv absl::strings OpenSSL::Crypto)
