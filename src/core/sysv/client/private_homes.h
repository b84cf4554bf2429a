#pragma once

#include <set>
#include <vector>

#include "model/machine.h"
#include "sysv/call.h"

namespace keyspan::sysv {

// Chooses shards for a node's objects that have no key. Each lap gives every shard one, so that a master that
// makes thousands does not end up serving them all. Within a lap, the shards that this node heads come first.
class PrivateHomes {
 public:
  PrivateHomes(const ShardPort& port, ShardId shards, ShardId first)
      : port_(port), used_(shards), next_(first) {}

  ShardId choose(Kind kind, KeySpaceId space);

  // Every node keeps an even part of a quota, so these spaces' queues and sets favour none.
  void set_spaces_with_quotas(std::set<KeySpaceId> spaces) { with_quotas_ = std::move(spaces); }

  // The shard may have another turn in this lap.
  void on_removal(ShardId shard) { used_[shard] = false; }

 private:
  const ShardPort& port_;
  std::vector<bool> used_;
  ShardId next_;
  std::set<KeySpaceId> with_quotas_;
};

}  // namespace keyspan::sysv
