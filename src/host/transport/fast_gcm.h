#pragma once

#include <openssl/types.h>

struct IMB_MGR;

namespace keyspan::transport {

// libipsec-mb's functions for this processor. Only that table is used, so threads may share it. Throws
// if it has none.
IMB_MGR* cipher_routines();

// OpenSSL before 3.1 does not use the processor's vector AES instructions, which cipher pages four times as
// fast. In this library context, fetching with kPreferFastGcm gives libipsec-mb's AES-128-GCM, which does. It
// offers only what TLS 1.3 needs. See journal/measurements/moving-a-page.md.
OSSL_LIB_CTX* library_with_fast_gcm();
inline constexpr const char* kPreferFastGcm = "?provider=keyspan";

}  // namespace keyspan::transport
