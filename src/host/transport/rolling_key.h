#pragma once

#include <span>

#include "transport/cluster_key.h"
#include "transport/gcm_key.h"

namespace keyspan::transport {

// AES-256-GCM for numbered datagrams, with a new key for each run of numbers. One key is good for about 2^28
// full data packets, which a busy pair of agents sends within an hour.
//
// It calls libipsec-mb directly: for a datagram, OpenSSL's layers cost several times as much as the cipher.
class RollingKey {
 public:
  static constexpr uint64_t kDatagramsPerKey = 1 << 16;
  using Tag = std::array<unsigned char, 16>;

  explicit RollingKey(const Secret& secret) : secret_(secret) {}

  // Both work in place. `counter` is the nonce, so seal only one text with each.
  Tag seal(uint64_t counter, std::span<const std::byte> context, std::span<char> text);
  [[nodiscard]] bool open(uint64_t counter, std::span<const std::byte> context, std::span<char> text,
                          const Tag& tag);

 private:
  Tag cipher(bool encrypt, uint64_t counter, std::span<const std::byte> context, std::span<char> text);

  uint64_t run_ = UINT64_MAX;
  GcmKey key_;
  ClusterKey secret_;
};

}  // namespace keyspan::transport
