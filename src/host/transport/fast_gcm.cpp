#include "transport/fast_gcm.h"

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <stdexcept>
#include <string>
#include <utility>

#include "base/check.h"

namespace keyspan::transport {
namespace {

constexpr size_t kKeySize = 16;
constexpr size_t kNonceSize = 12;
constexpr size_t kTagSize = 16;

// The state behind one EVP_CIPHER_CTX. Each nonce serves one message.
struct Gcm {
  enum class Stage : uint8_t { WantsNonce, Ready, Begun };

  alignas(64) gcm_key_data key{};
  gcm_context_data message{};
  std::array<uint8_t, kNonceSize> nonce{};
  std::array<uint8_t, kTagSize> tag{};
  Stage stage = Stage::WantsNonce;
  bool keyed = false;
  bool tagged = false;
  bool encrypting = false;

  bool begin(const uint8_t* associated, size_t size) {
    if (!keyed || stage != Stage::Ready) return false;
    IMB_AES128_GCM_INIT(cipher_routines(), &key, &message, nonce.data(), associated, size);
    stage = Stage::Begun;
    return true;
  }
};

Gcm* create(void* /*provider*/) { return new Gcm; }

void destroy(Gcm* gcm) {
  OPENSSL_cleanse(gcm, sizeof(*gcm));
  delete gcm;
}

bool report(OSSL_PARAM* wanted, std::initializer_list<std::pair<const char*, size_t>> values) {
  return std::ranges::all_of(values, [&](const auto& value) {
    OSSL_PARAM* param = OSSL_PARAM_locate(wanted, value.first);
    return param == nullptr || OSSL_PARAM_set_size_t(param, value.second) == 1;
  });
}

int describe(OSSL_PARAM* wanted) {
  return report(wanted, {{OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
                         {OSSL_CIPHER_PARAM_AEAD, 1},
                         {OSSL_CIPHER_PARAM_CUSTOM_IV, 1},
                         {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
                         {OSSL_CIPHER_PARAM_KEYLEN, kKeySize},
                         {OSSL_CIPHER_PARAM_IVLEN, kNonceSize}});
}

int get_params(Gcm* gcm, OSSL_PARAM* wanted) {
  if (OSSL_PARAM* tag = OSSL_PARAM_locate(wanted, OSSL_CIPHER_PARAM_AEAD_TAG))
    return gcm->encrypting && gcm->tagged && OSSL_PARAM_set_octet_string(tag, gcm->tag.data(), kTagSize) == 1;
  return report(wanted, {{OSSL_CIPHER_PARAM_IVLEN, kNonceSize},
                         {OSSL_CIPHER_PARAM_KEYLEN, kKeySize},
                         {OSSL_CIPHER_PARAM_AEAD_TAGLEN, kTagSize}});
}

int set_params(Gcm* gcm, const OSSL_PARAM* given) {
  const OSSL_PARAM* tag = OSSL_PARAM_locate_const(given, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag == nullptr) return 1;
  if (gcm->encrypting || tag->data == nullptr || tag->data_size != kTagSize) return 0;
  std::copy_n(static_cast<const uint8_t*>(tag->data), kTagSize, gcm->tag.data());
  gcm->tagged = true;
  return 1;
}

template <bool kEncrypting>
int init(Gcm* gcm, const uint8_t* key, size_t key_size, const uint8_t* nonce, size_t nonce_size,
         const OSSL_PARAM* given) {
  if ((key != nullptr && key_size != kKeySize) || (nonce != nullptr && nonce_size != kNonceSize)) return 0;
  gcm->encrypting = kEncrypting;
  gcm->tagged = false;
  gcm->keyed |= key != nullptr;
  if (key != nullptr) IMB_AES128_GCM_PRE(cipher_routines(), key, &gcm->key);
  if (nonce != nullptr) std::copy_n(nonce, kNonceSize, gcm->nonce.data());
  gcm->stage = nonce != nullptr ? Gcm::Stage::Ready : Gcm::Stage::WantsNonce;
  return set_params(gcm, given);
}

// Without `out`, the input is associated data, which must come first and in one piece.
int update(Gcm* gcm, uint8_t* out, size_t* written, size_t room, const uint8_t* in, size_t size) {
  *written = size;
  if (out == nullptr) return gcm->begin(in, size);
  if (gcm->stage != Gcm::Stage::Begun || room < size) return 0;
  if (gcm->encrypting) {
    IMB_AES128_GCM_ENC_UPDATE(cipher_routines(), &gcm->key, &gcm->message, out, in, size);
  } else {
    IMB_AES128_GCM_DEC_UPDATE(cipher_routines(), &gcm->key, &gcm->message, out, in, size);
  }
  return 1;
}

int finish(Gcm* gcm, uint8_t* /*out*/, size_t* written, size_t /*room*/) {
  *written = 0;
  if (std::exchange(gcm->stage, Gcm::Stage::WantsNonce) != Gcm::Stage::Begun) return 0;
  if (gcm->encrypting) {
    IMB_AES128_GCM_ENC_FINALIZE(cipher_routines(), &gcm->key, &gcm->message, gcm->tag.data(), kTagSize);
    gcm->tagged = true;
    return 1;
  }
  std::array<uint8_t, kTagSize> computed{};
  IMB_AES128_GCM_DEC_FINALIZE(cipher_routines(), &gcm->key, &gcm->message, computed.data(), kTagSize);
  return gcm->tagged && CRYPTO_memcmp(computed.data(), gcm->tag.data(), kTagSize) == 0;
}

template <class Function>
OSSL_DISPATCH entry(int number, Function* function) {
  return {number, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* algorithms(void* /*provider*/, int operation, int* uncacheable) {
  static const OSSL_DISPATCH functions[]{entry(OSSL_FUNC_CIPHER_NEWCTX, create),
                                         entry(OSSL_FUNC_CIPHER_FREECTX, destroy),
                                         entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, init<true>),
                                         entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, init<false>),
                                         entry(OSSL_FUNC_CIPHER_UPDATE, update),
                                         entry(OSSL_FUNC_CIPHER_FINAL, finish),
                                         entry(OSSL_FUNC_CIPHER_GET_PARAMS, describe),
                                         entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_params),
                                         entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_params),
                                         {}};
  static const OSSL_ALGORITHM ciphers[]{{"AES-128-GCM:id-aes128-GCM", "provider=keyspan", functions}, {}};
  *uncacheable = 0;
  // Without them there is nothing to gain, and OpenSSL runs on any processor.
  return operation == OSSL_OP_CIPHER && __builtin_cpu_supports("vpclmulqdq") ? ciphers : nullptr;
}

int start_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*services*/,
                   const OSSL_DISPATCH** offered, void** /*provider*/) {
  static const OSSL_DISPATCH functions[]{entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, algorithms), {}};
  *offered = functions;
  return 1;
}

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

OSSL_LIB_CTX* library_with_fast_gcm() {
  static OSSL_LIB_CTX* const only = [] {
    OSSL_LIB_CTX* library = OSSL_LIB_CTX_new();
    KS_CHECK(OSSL_PROVIDER_add_builtin(library, "keyspan", start_provider) == 1);
    KS_CHECK(OSSL_PROVIDER_load(library, "default") != nullptr &&
             OSSL_PROVIDER_load(library, "keyspan") != nullptr);
    return library;
  }();
  return only;
}

}  // namespace keyspan::transport
