#include "transport/fast_gcm.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <memory>
#include <optional>
#include <random>

namespace keyspan::transport {
namespace {

using Octets = std::vector<uint8_t>;

struct Record {
  Octets key, nonce, header, text;
  Octets tag = Octets(16);
};

class Cipher {
 public:
  explicit Cipher(const char* properties)
      : cipher_(EVP_CIPHER_fetch(library_with_fast_gcm(), "AES-128-GCM", properties), EVP_CIPHER_free) {}

  std::string provider() const { return OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher_.get())); }

  // The calls that TLS 1.3 makes.
  std::optional<Record> apply(Record record, bool encrypt) const {
    const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> owner(EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free);
    EVP_CIPHER_CTX* context = owner.get();
    int size = 0;
    const bool done =
        EVP_CipherInit_ex(context, cipher_.get(), nullptr, record.key.data(), nullptr, encrypt) == 1 &&
        EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, record.nonce.data(), encrypt) == 1 &&
        (encrypt || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, 16, record.tag.data()) == 1) &&
        EVP_CipherUpdate(context, nullptr, &size, record.header.data(), record.header.size()) == 1 &&
        EVP_CipherUpdate(context, record.text.data(), &size, record.text.data(), record.text.size()) == 1 &&
        EVP_CipherFinal_ex(context, record.text.data(), &size) == 1 &&
        (!encrypt || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, 16, record.tag.data()) == 1);
    return done ? std::optional(record) : std::nullopt;
  }

 private:
  std::unique_ptr<EVP_CIPHER, void (*)(EVP_CIPHER*)> cipher_;
};

TEST(FastGcm, AgreesWithOpenSslAndRefusesAnyChangedBit) {
  const Cipher fast(kPreferFastGcm), plain("provider=default");
  ASSERT_EQ(fast.provider(), __builtin_cpu_supports("vpclmulqdq") ? "keyspan" : "default");
  std::minstd_rand random(1);
  const auto draw = [&](size_t size) {
    Octets octets(size);
    for (uint8_t& octet : octets) octet = random();
    return octets;
  };
  for (size_t size = 1; size <= 16500; size += size < 1600 ? 1 : 149) {
    const Record record{draw(16), draw(12), draw(5), draw(size)};
    const Record sealed = fast.apply(record, true).value();
    const Record expected = plain.apply(record, true).value();
    ASSERT_EQ(sealed.text, expected.text) << size;
    ASSERT_EQ(sealed.tag, expected.tag) << size;
    ASSERT_EQ(fast.apply(sealed, false).value().text, record.text) << size;
    for (Octets Record::* part : {&Record::nonce, &Record::header, &Record::text, &Record::tag}) {
      Record changed = sealed;
      (changed.*part)[random() % (changed.*part).size()] ^= 1 << random() % 8;
      ASSERT_FALSE(fast.apply(changed, false)) << size;
    }
  }
}

}  // namespace
}  // namespace keyspan::transport
