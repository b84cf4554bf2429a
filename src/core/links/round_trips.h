#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <optional>

#include "base/time.h"
#include "model/ids.h"

namespace keyspan::links {

// The network's round trip when nobody is busy: that of the nearest peers, but for the few that may share
// this node's host or rack.
class RoundTrips {
 public:
  void add(NodeId peer, Duration time) {
    if (const auto known = least_.find(peer); known != least_.end() && known->second <= time) return;
    forget(peer);
    sorted_.insert(least_[peer] = time);
    usual_ = *std::next(sorted_.begin(), std::ssize(sorted_) / kPeersPerNeighbour);
  }

  void forget(NodeId peer) {
    if (const auto known = least_.extract(peer)) sorted_.erase(sorted_.find(known.mapped()));
  }

  std::optional<Duration> usual() const { return usual_; }

  // Only then may data packets take a detour to relieve a crowded node.
  bool is_slow() const { return usual_ >= kSlow; }

 private:
  static constexpr int kPeersPerNeighbour = 16;
  static constexpr Duration kSlow = 500us;

  absl::flat_hash_map<NodeId, Duration> least_;
  absl::btree_multiset<Duration> sorted_;
  std::optional<Duration> usual_;
};

}  // namespace keyspan::links
