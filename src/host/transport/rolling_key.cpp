#include "transport/rolling_key.h"

#include <string>

#include "base/check.h"

namespace keyspan::transport {

void RollingKey::roll_to(uint64_t run) {
  run_ = run;
  KS_CHECK(EVP_CipherInit_ex2(cipher_.get(), EVP_aes_256_gcm(), secret_.derive(std::to_string(run)).data(),
                              nullptr, encrypt_, nullptr) == 1);
}

}  // namespace keyspan::transport
