#pragma once

#include <openssl/evp.h>

#include <memory>

#include "transport/cluster_key.h"

namespace keyspan::transport {

// AES-256-GCM for numbered datagrams, with a new key for each run of numbers. One key is good for about 2^28
// full parcels, which a busy pair of agents sends within an hour.
class RollingKey {
 public:
  static constexpr uint64_t kDatagramsPerKey = 1 << 16;

  RollingKey(const Secret& secret, bool encrypt) : secret_(secret), encrypt_(encrypt) {}

  // The cipher, with the key for this number.
  EVP_CIPHER_CTX* at(uint64_t counter) {
    if (counter / kDatagramsPerKey != run_) roll_to(counter / kDatagramsPerKey);
    return cipher_.get();
  }

 private:
  void roll_to(uint64_t run);

  uint64_t run_ = UINT64_MAX;
  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher_{EVP_CIPHER_CTX_new(),
                                                                     EVP_CIPHER_CTX_free};
  ClusterKey secret_;
  bool encrypt_;
};

}  // namespace keyspan::transport
