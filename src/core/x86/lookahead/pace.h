#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "base/time.h"
#include "x86/lookahead/process.h"

namespace keyspan::x86::ahead {

// Decides which of a thread's misses get a proof, and how far it goes. Now and then one *explores* as far as
// it can. The others from that place in the code stop soon after where it found its last pages. Less and less
// is spent on a place where proofs cost more than the waits that they save.
//
// A first proof takes milliseconds, and most readers would gain nothing. So a place that reads gets none
// until one of its misses has been followed by a write whose proof paid.
class Pace {
 public:
  // A proof that takes no more is quicker than waking another thread to make it.
  static constexpr uint64_t kBriefSteps = 3000;

  struct Plan {
    Effort effort;
    bool brief = false;  // probably
  };

  // Empty if this miss is to have no proof.
  std::optional<Plan> on_miss(uint64_t rip, uint64_t stack, uint64_t address, bool writes);

  // Whether a miss from here would get a proof, and the last one paid.
  bool is_paying(uint64_t rip, uint64_t stack) const;

  // The proof for the last miss that had a plan spared the thread `saved` more, and used this processor time.
  void on_proof(const Proof& proof, uint64_t saved, Duration took = {});

 private:
  // The stack pointer tells most callers of one function, such as memcpy, apart.
  using Place = std::pair<uint64_t, uint64_t>;

  struct Site {
    uint64_t budget = 0;
    uint64_t rest = 0;  // misses to let pass
    unsigned failures = 0;
    uint64_t proofs = 0;
    bool has_paid = false;  // its own proof, or that of a write that came next

    uint64_t until_exploring = 0;  // misses
    unsigned explorations = 0;
    uint64_t useful = 0;  // about the most, lately
    uint64_t usual_cost = 0, cost_to_explore = 0;

    Haste haste = Haste::Private;
    uint64_t until_trying = 0;  // the others, in misses
    unsigned tries = 0;
  };

  absl::flat_hash_map<Place, Site> sites_;
  absl::flat_hash_map<uint64_t, unsigned> places_at_;  // by rip
  std::vector<Place> readers_;                         // that have missed since the last write did
  std::vector<Place> readers_before_;                  // the same as of the last miss, if that was a write
  Place planned_;
  bool explores_ = false;
  uint64_t last_page_ = 0;
  uint64_t in_a_row_ = 0;
};

}  // namespace keyspan::x86::ahead
