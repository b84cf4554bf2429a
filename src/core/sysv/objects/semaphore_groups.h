#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <span>
#include <vector>

#include "sysv/call.h"

namespace keyspan::sysv {

bool names_several(std::span<const SemOp> ops);

// Divides a set's semaphores so that no sleeper names two groups. What becomes of an offer can then affect
// only its own group. A sleeper that names several semaphores ties their groups into one, which a semaphore
// leaves when no such sleeper names it. Each of the rest is a group by itself.
class SemaphoreGroups {
 public:
  using Id = int64_t;  // a semaphore's number, or negative for a tied group

  Id of(uint16_t number) const {
    const auto tie = ties_.find(number);
    return tie == ties_.end() ? number : tie->second.group;
  }
  bool is_tied(uint16_t number) const { return ties_.contains(number); }
  const absl::btree_set<uint16_t>& members(Id tied) const { return tied_.at(tied).members; }

  // For each sleeper. One that leaves keeps its semaphores tied until untie().
  void add(std::span<const SemOp> ops);
  void remove(std::span<const SemOp> ops);
  void untie(Id group);

  KS_FIELDS(ties_, tied_, last_id_)

 private:
  struct Tie {
    Id group = 0;
    uint32_t ops = 0;  // of sleepers that name several

    KS_FIELDS(group, ops)
  };

  struct Tied {
    absl::btree_set<uint16_t> members;
    std::vector<uint16_t> loose;  // whose count has reached zero

    KS_FIELDS(members, loose)
  };

  void merge(Id from, Id into);

  absl::btree_map<uint16_t, Tie> ties_;
  absl::btree_map<Id, Tied> tied_;
  Id last_id_ = 0;
};

}  // namespace keyspan::sysv
