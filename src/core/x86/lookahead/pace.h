#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "x86/lookahead/process.h"

namespace keyspan::x86::ahead {

// Decides which of a thread's misses get a proof. It spends less and less on a place in the code where proofs
// cost more than the waits that they save.
class Pace {
 public:
  // The budget for a proof at this miss, if it is to have one.
  std::optional<uint64_t> on_miss(uint64_t rip, uint64_t address, bool writes);

  // The proof spared the thread `saved` more misses.
  void on_proof(uint64_t rip, const Proof& proof, uint64_t saved);

 private:
  struct Site {
    uint64_t budget = 0;
    uint64_t rest = 0;  // misses to let pass
    unsigned failures = 0;
  };

  absl::flat_hash_map<uint64_t, Site> sites_;
  uint64_t last_page_ = 0;
  uint64_t in_a_row_ = 0;
};

}  // namespace keyspan::x86::ahead
