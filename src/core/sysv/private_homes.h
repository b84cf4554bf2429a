#pragma once

#include <map>
#include <vector>

#include "model/machine.h"
#include "sysv/call.h"

namespace keyspan::sysv {

// Chooses shards for a node's objects that have no key. Each lap gives every shard one of a kind, so that a master that
// makes thousands does not end up serving them all. Within a lap, the shards that this node heads come first.
class PrivateHomes {
 public:
  PrivateHomes(const ShardPort& port, ShardId shards, ShardId first)
      : port_(port), shards_(shards), next_(first) {}

  ShardId choose(Kind kind);

  // The shard may have another turn in this lap.
  void on_removal(Kind kind, ShardId shard) { used(kind)[shard] = false; }

 private:
  std::vector<bool>& used(Kind kind) { return laps_.try_emplace(kind, shards_).first->second; }

  const ShardPort& port_;
  ShardId shards_;
  std::map<Kind, std::vector<bool>> laps_;
  ShardId next_;
};

}  // namespace keyspan::sysv
