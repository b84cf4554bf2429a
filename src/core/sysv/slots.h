#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "model/machine.h"
#include "sysv/space.h"

namespace keyspan::sysv {

// Gives out one shard's ids for one kind of object. All spaces draw on them, so an id names one object in the
// whole cluster.
class Slots {
 public:
  explicit Slots(const Birth& birth);

  // Empty if the shard is full.
  std::optional<int32_t> take(SpaceId space);
  void give_back(int32_t id, SpaceId space);

  KS_FIELDS(taken_, taken_by_named_, created_)

 private:
  ShardId shard_;
  uint32_t shard_count_;
  absl::btree_set<uint32_t> taken_;
  uint32_t taken_by_named_ = 0;
  uint64_t created_;
};

}  // namespace keyspan::sysv
