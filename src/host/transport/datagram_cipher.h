#pragma once

#include <absl/container/flat_hash_map.h>
#include <openssl/evp.h>

#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "model/network.h"
#include "transport/cluster_key.h"
#include "transport/rolling_key.h"

namespace keyspan::transport {

// Seals datagrams with AES-256-GCM. Their topic, both addresses and the protocol version are authenticated.
//
// Each agent process draws an X25519 key. Datagrams other than data packets carry its public half, and are
// sealed with a key made from that and the cluster key, so they need no handshake. Data packets are sealed
// with a key that also takes both agents' private halves, so the cluster key alone never opens a recorded
// one.
class DatagramCipher {
 public:
  static constexpr size_t kLargest = kMaxDataPacket + 25;

  struct Opened {
    Topic topic;
    std::string_view plaintext;
  };

  DatagramCipher(const ClusterKey& key, const Address& self);

  // Returns the size in `out`, whose first byte is the topic. 0 for a data packet to an agent that is not
  // known.
  size_t seal(const Address& to, Topic topic, const Bytes& plaintext, std::span<char, kLargest> out);

  // In place. Empty if it is forged, meant for another address, or may have been opened before.
  // The sender of an echo is not remembered, since each has a new address.
  std::optional<Opened> open(const Address& from, std::span<char> sealed);

  // Whether a datagram from this address has ever been opened.
  bool knows(const Address& sender) const { return peers_.contains(sender); }

 private:
  using PublicKey = std::array<unsigned char, 32>;

  struct Free {
    void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
    void operator()(EVP_PKEY_CTX* context) const { EVP_PKEY_CTX_free(context); }
  };
  using Cipher = std::optional<RollingKey>;
  using Key = std::unique_ptr<EVP_PKEY, Free>;

  // The counters that have been seen: the highest, and which of the 63 before it.
  struct Window {
    uint64_t highest = 0;
    uint64_t seen = 1;

    bool admits(uint64_t counter) const;
    void add(uint64_t counter);
  };

  // Counters are nonces, so they must never start again under the same keys.
  struct Counters {
    uint64_t data_packets_sealed = 0;
    Window data_packets;
    Window others;
  };

  struct Peer {
    PublicKey public_key{};
    Counters counters;
    Cipher opener;
    Cipher data_packet_sealer;  // this and the next are made on first use
    Cipher data_packet_opener;
  };

  Cipher make_cipher(std::string_view purpose, std::initializer_list<PublicKey> parts) const;
  Peer* data_packet_peer(const Address& address);
  std::optional<Opened> open_data_packet(const Address& from, std::span<char> sealed);

  ClusterKey key_;
  Address self_;
  Key private_key_;
  PublicKey public_key_{};
  Cipher sealer_;
  uint64_t sealed_ = 0;
  absl::flat_hash_map<Address, Peer> peers_;            // only those that have proved the key
  absl::flat_hash_map<PublicKey, Counters> displaced_;  // of earlier agents at their addresses
};

}  // namespace keyspan::transport
