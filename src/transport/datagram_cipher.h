#pragma once

#include <absl/container/flat_hash_map.h>
#include <openssl/evp.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "model/ids.h"
#include "transport/cluster_key.h"

namespace keyspan::transport {

// Seals datagrams with AES-256-GCM. Each agent process draws a salt and so has a key of its own, under
// which a counter is a safe nonce. Both addresses and the protocol version are authenticated.
class DatagramCipher {
 public:
  static constexpr size_t kOverhead = 40;

  DatagramCipher(const ClusterKey& key, const Address& self);

  std::string seal(const Address& to, std::string_view plaintext);

  // Empty if it is forged, meant for another address, or not newer than the sender's last one.
  std::optional<std::string> open(const Address& from, std::string_view sealed);

  // Whether a datagram from this address has ever been opened.
  bool knows(const Address& sender) const { return senders_.contains(sender); }

 private:
  using Salt = std::array<char, 16>;

  struct Sender {
    Salt salt{};
    uint64_t counter = 0;
    std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher{nullptr, EVP_CIPHER_CTX_free};
  };

  Sender make_sender(const Salt& salt, bool encrypt) const;

  ClusterKey key_;
  Address self_;
  Sender own_;
  absl::flat_hash_map<Address, Sender> senders_;   // only those that have proved the key
  absl::flat_hash_map<Salt, uint64_t> displaced_;  // the last counters of earlier agents at their addresses
};

}  // namespace keyspan::transport
