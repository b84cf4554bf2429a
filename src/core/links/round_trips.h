#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <optional>

#include "base/time.h"
#include "model/ids.h"

namespace keyspan::links {

// What pings have shown of the network. Only the least of several times counts, since any one may have
// waited for a busy node.
class RoundTrips {
 public:
  void add(NodeId peer, Duration time);
  void forget(NodeId peer);

  // That of the nearest peers, but for the few that may share this node's host or rack.
  std::optional<Duration> usual() const { return usual_; }

  // Only then may data packets take a detour to relieve a crowded node.
  bool is_slow() const { return usual_ >= kSlow; }

  // By the last few dozen pings.
  std::optional<Duration> recent(NodeId peer) const;

 private:
  static constexpr Duration kSlow = 500us;

  struct Least {
    Duration ever = Duration::max();
    Duration last_batch = Duration::max();
    Duration this_batch = Duration::max();
    uint64_t count = 0;
  };

  absl::flat_hash_map<NodeId, Least> peers_;
  absl::btree_multiset<Duration> sorted_;  // each peer's least ever
  std::optional<Duration> usual_;
};

}  // namespace keyspan::links
