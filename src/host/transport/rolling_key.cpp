#include "transport/rolling_key.h"

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include <string>

namespace keyspan::transport {

RollingKey::Tag RollingKey::cipher(bool encrypt, uint64_t counter, std::span<const std::byte> context,
                                   std::span<char> text) {
  IMB_MGR* routines = cipher_routines();
  if (const uint64_t run = counter / kDatagramsPerKey; run != run_) {
    if (!key_) key_ = allocate_gcm_key();
    IMB_AES256_GCM_PRE(routines, secret_.derive(std::to_string(run)).data(), key_.get());
    run_ = run;
  }
  const std::array<uint64_t, 2> nonce{counter, 0};
  auto* data = reinterpret_cast<uint8_t*>(text.data());
  gcm_context_data state;
  Tag tag{};
  (encrypt ? routines->gcm256_enc : routines->gcm256_dec)(
      key_.get(), &state, data, data, text.size(), reinterpret_cast<const uint8_t*>(nonce.data()),
      reinterpret_cast<const uint8_t*>(context.data()), context.size(), tag.data(), tag.size());
  return tag;
}

RollingKey::Tag RollingKey::seal(uint64_t counter, std::span<const std::byte> context, std::span<char> text) {
  return cipher(true, counter, context, text);
}

bool RollingKey::open(uint64_t counter, std::span<const std::byte> context, std::span<char> text,
                      const Tag& tag) {
  return CRYPTO_memcmp(cipher(false, counter, context, text).data(), tag.data(), tag.size()) == 0;
}

}  // namespace keyspan::transport
