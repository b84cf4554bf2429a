#include "transport/datagram_cipher.h"

#include <openssl/rand.h>

#include <cstring>

#include "base/check.h"
#include "transport/sockets.h"

namespace keyspan::transport {
namespace {

struct Header {
  std::array<char, 16> salt;
  uint64_t counter;
  std::array<unsigned char, 16> tag;
};
static_assert(sizeof(Header) == DatagramCipher::kOverhead);

// Encrypts and fills the tag, or decrypts and checks it, whichever `cipher` was set up for.
bool transform(EVP_CIPHER_CTX* cipher, Header& header, const Address& from, const Address& to,
               std::string_view in, char* out) {
  const std::array<uint64_t, 2> nonce{header.counter, 0};
  const std::array<uint32_t, 5> context{kProtocolVersion, from.ip, from.port, to.ip, to.port};
  const auto bytes = [](const void* data) { return static_cast<const unsigned char*>(data); };
  auto* output = reinterpret_cast<unsigned char*>(out);
  const bool encrypting = EVP_CIPHER_CTX_is_encrypting(cipher) != 0;
  const auto tag = [&](int command) {
    return EVP_CIPHER_CTX_ctrl(cipher, command, header.tag.size(), header.tag.data()) == 1;
  };
  int size = 0;
  return EVP_CipherInit_ex2(cipher, nullptr, nullptr, bytes(nonce.data()), -1, nullptr) == 1 &&
         EVP_CipherUpdate(cipher, nullptr, &size, bytes(context.data()), sizeof(context)) == 1 &&
         EVP_CipherUpdate(cipher, output, &size, bytes(in.data()), in.size()) == 1 &&
         (encrypting || tag(EVP_CTRL_GCM_SET_TAG)) && EVP_CipherFinal_ex(cipher, output, &size) == 1 &&
         (!encrypting || tag(EVP_CTRL_GCM_GET_TAG));
}

}  // namespace

DatagramCipher::DatagramCipher(const ClusterKey& key, const Address& self) : key_(key), self_(self) {
  Salt salt;
  KS_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(salt.data()), salt.size()) == 1);
  own_ = make_sender(salt, true);
}

DatagramCipher::Sender DatagramCipher::make_sender(const Salt& salt, bool encrypt) const {
  Sender sender{salt};
  sender.cipher.reset(EVP_CIPHER_CTX_new());
  const Secret secret = key_.derive("datagram" + std::string(salt.data(), salt.size()));
  KS_CHECK(EVP_CipherInit_ex2(sender.cipher.get(), EVP_aes_256_gcm(), secret.data(), nullptr, encrypt,
                              nullptr) == 1);
  return sender;
}

std::string DatagramCipher::seal(const Address& to, std::string_view plaintext) {
  Header header{own_.salt, ++own_.counter};
  std::string sealed(sizeof(header) + plaintext.size(), '\0');
  KS_CHECK(transform(own_.cipher.get(), header, self_, to, plaintext, sealed.data() + sizeof(header)));
  std::memcpy(sealed.data(), &header, sizeof(header));
  return sealed;
}

std::optional<std::string> DatagramCipher::open(const Address& from, std::string_view sealed) {
  Header header;
  if (sealed.size() < sizeof(header)) return std::nullopt;
  sealed.remove_prefix(sealed.copy(reinterpret_cast<char*>(&header), sizeof(header)));

  Sender restarted;
  auto known = senders_.find(from);
  const bool is_known = known != senders_.end() && known->second.salt == header.salt;
  Sender& sender = is_known ? known->second : restarted = make_sender(header.salt, false);
  if (const auto old = displaced_.find(header.salt); !is_known && old != displaced_.end())
    sender.counter = old->second;
  std::string plaintext(sealed.size(), '\0');
  if (header.counter <= sender.counter ||
      !transform(sender.cipher.get(), header, from, self_, sealed, plaintext.data())) {
    return std::nullopt;
  }
  sender.counter = header.counter;
  if (is_known) return plaintext;
  if (known != senders_.end()) displaced_[known->second.salt] = known->second.counter;
  senders_[from] = std::move(restarted);
  return plaintext;
}

}  // namespace keyspan::transport
