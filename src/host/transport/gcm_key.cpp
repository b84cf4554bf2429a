#include "transport/gcm_key.h"

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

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
