#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <vector>

#include "sysv/protocol.h"

namespace keyspan::sysv {

// What a node knows of its homes' steady clocks. A notice was made before it was heard, so the home's clock
// has since gained at least as much as the node's own. Delays only make these dates earlier, and wall clocks
// play no part.
//
// An agent dates all the shards that it heads by one clock, so a notice from any of them serves for the
// others. The map names an epoch only once the earlier ones are sealed, so their steps rightly count as past.
class HomeClocks {
 public:
  struct Head {
    Epoch epoch = 0;
    NodeId node = kNoNode;
  };

  HomeClocks(const Clock& clock, size_t shards) : clock_(clock), of_shards_(shards) {}

  // By this node's map.
  std::function<std::optional<Head>(ShardId)> head_of = [](ShardId) { return std::nullopt; };

  void hear(ShardId home, const Moment& made);

  // The least that the home's clock can read now.
  Moment earliest(ShardId home) const;

 private:
  struct Reading {
    Moment made;
    Time heard;

    Moment at(Time now) const;
  };

  const Clock& clock_;
  absl::flat_hash_map<NodeId, Reading> of_heads_;
  std::vector<std::optional<Reading>> of_shards_;  // from epochs that the map does not show
};

}  // namespace keyspan::sysv
