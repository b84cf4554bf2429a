#pragma once

#include <absl/container/btree_map.h>

#include <span>
#include <vector>

#include "sysv/call.h"

namespace keyspan::sysv {

bool names_several(std::span<const SemOp> ops);

// Divides a set's semaphores so that no sleeper names two groups. What becomes of an offer can then affect
// only its own group. All that some sleeper names together with another are one group, and each of the rest
// is a group by itself.
class Groups {
 public:
  using Id = int32_t;
  static constexpr Id kTied = -1;

  Id of(uint16_t number) const { return ties_.contains(number) ? kTied : number; }

  // For each sleeper. One that leaves keeps its semaphores tied until untie().
  void add(std::span<const SemOp> ops);
  void remove(std::span<const SemOp> ops);
  void untie();

  KS_FIELDS(ties_, loose_)

 private:
  absl::btree_map<uint16_t, uint32_t> ties_;  // counts the ops of sleepers that name several
  std::vector<uint16_t> loose_;               // whose count has reached zero
};

}  // namespace keyspan::sysv
