#include "transport/gcm_key.h"

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include <stdexcept>
#include <string>

#include "base/check.h"

namespace keyspan::transport {
namespace {

constexpr std::align_val_t kKeyAlignment{64};

}  // namespace

IMB_MGR* cipher_routines() {
  static IMB_MGR* const only = [] {
    IMB_MGR* manager = alloc_mb_mgr(0);
    KS_CHECK(manager != nullptr);
    init_mb_mgr_auto(manager, nullptr);
    if (const int error = imb_get_errno(manager)) {
      free_mb_mgr(manager);
      throw std::runtime_error(
          std::string("the ciphers need a processor with AES-NI, PCLMULQDQ and SSE4.2; give a virtual "
                      "machine its host's processor model. libipsec-mb says: ") +
          imb_get_strerror(error));
    }
    return manager;
  }();
  return only;
}

void EraseGcmKey::operator()(gcm_key_data* key) const {
  OPENSSL_cleanse(key, sizeof(*key));
  operator delete(key, kKeyAlignment);
}

GcmKey allocate_gcm_key() {
  return GcmKey(static_cast<gcm_key_data*>(operator new(sizeof(gcm_key_data), kKeyAlignment)));
}

}  // namespace keyspan::transport
