#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <random>

#include "links/peers.h"

namespace keyspan::links {

// Watches the path to each peer that owes an acknowledgement, renews its connections, and relays through a
// third node when it stops working.
class Paths {
 public:
  Paths(NodeId self, const ClusterMap& map, const Clock& clock, Network& network, Peers& peers,
        std::minstd_rand& random, std::function<void(NodeId)> on_unreachable)
      : self_(self),
        map_(map),
        clock_(clock),
        network_(network),
        peers_(peers),
        random_(random),
        on_unreachable_(std::move(on_unreachable)) {}

  void watch(Peer& peer);
  void forget(NodeId id) { watched_.erase(id); }

  Time next_check() const { return next_check_; }
  void check_all(Time now);

  void on_answer(Peer& peer, const Ping& answer);
  void end_trickle(Peer& peer);
  void on_connection_lost(const Address& address, Lane lane);
  void note_sharing(NodeId hop, Lane lane);
  void reroute(Peer& peer, NodeId relay);
  void reconnect(const Address& address, Lane lane);

  // One to try as a relay.
  NodeId any_member();

 private:
  bool is_silent(const Peer& peer, Time now) const;
  bool check(Peer& peer, Time now);
  void ask_directly(Peer& peer, Time now);
  void knock(Peer& peer, Time now);
  bool begin_trickle(Peer& peer, Time now);
  void retest(Peer& peer, Time now);
  void probe(Peer& peer, Time now);
  void restart(Peer& peer, Lane lane, bool new_connection);

  const NodeId self_;
  const ClusterMap& map_;
  const Clock& clock_;
  Network& network_;
  Peers& peers_;
  std::minstd_rand& random_;
  const std::function<void(NodeId)> on_unreachable_;

  absl::btree_set<NodeId> watched_;  // peers that owe an acknowledgement, or are relayed
  Time next_check_ = kNever;
  size_t stalled_ = 0;         // peers, in this round of checks
  size_t stalled_before_ = 0;  // and in the last
};

}  // namespace keyspan::links
