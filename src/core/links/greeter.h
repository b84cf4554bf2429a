#pragma once

#include <deque>
#include <random>

#include "links/peers.h"

namespace keyspan::links {

// Meets every member before a job needs to, a few at a time. In a large cluster it also keeps idle paths
// open, since tunnels, firewalls and neighbour tables forget them. See
// journal/decisions/meeting-peers-early.md.
class Greeter {
 public:
  Greeter(NodeId self, const ClusterMap& map, Peers& peers, std::minstd_rand& random)
      : self_(self), map_(map), peers_(peers), random_(random) {}

  void on_members_changed(Time now);

  Time next_turn() const { return next_turn_; }
  void take_turn(Time now);

 private:
  // False if the member needs nothing more until the map changes.
  bool visit(NodeId id, const Member& member, Time now);

  const NodeId self_;
  const ClusterMap& map_;
  Peers& peers_;
  std::minstd_rand& random_;

  Time next_turn_ = kNever;
  Time calm_at_;
  NodeId visited_ = self_;      // each node begins at another place
  size_t needless_visits_ = 0;  // in a row
  std::deque<std::pair<NodeId, Time>> unanswered_;
};

}  // namespace keyspan::links
