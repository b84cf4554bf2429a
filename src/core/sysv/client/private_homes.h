#pragma once

#include <vector>

#include "model/machine.h"

namespace keyspan::sysv {

// Chooses shards for a node's objects that have no key. Each lap gives every shard one, so that a master that
// makes thousands does not end up serving them all. Within a lap, the shards that this node heads come first.
class PrivateHomes {
 public:
  PrivateHomes(const ShardPort& port, ShardId shards, ShardId first)
      : port_(port), used_(shards), next_(first) {}

  ShardId choose();

  // The shard may have another turn in this lap.
  void on_removal(ShardId shard) { used_[shard] = false; }

 private:
  const ShardPort& port_;
  std::vector<bool> used_;
  ShardId next_;
};

}  // namespace keyspan::sysv
