#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <vector>

#include "model/cluster_map.h"
#include "replication/messages.h"

namespace keyspan::replication {

// Draws the head of a page shard to the node that keeps saving to it. A save then crosses the network once,
// and takes two hops, as does a write right.
//
// The head weighs each node's saves, and invites one whose lead would have paid for a move. That node asks
// the council to exchange the chain for one of its own. See journal/decisions/heads-at-writers.md.
class PageSteering {
 public:
  // Gives the size of this node's copy of a shard that it heads.
  using SizeOf = std::function<int64_t(ShardId)>;

  PageSteering(NodeId self, const ClusterMap& map, const Clock& clock, Post& post, SizeOf size_of)
      : self_(self), map_(map), clock_(clock), post_(post), size_of_(std::move(size_of)) {}

  // This node should head `wanted`, and can give up `spare`.
  std::function<void(ShardId wanted, Epoch, ShardId spare)> on_wish = [](auto...) {};

  // For each command to a page shard that this node orders, with the sizes of the command and its answer.
  void count(ShardId shard, NodeId caller, int64_t sent, int64_t answered);
  void on_invitation(const Invitation& invitation);

 private:
  // Scores are in bytes, and fade.
  struct Traffic {
    absl::btree_map<NodeId, int64_t> saves;
    int64_t all_saves = 0;
    int64_t fetches = 0;
    Time busy_since;
    Time faded_at;
    Time promised_until;  // to a writer, or as a spare

    int64_t saves_of(NodeId node) const;
    void add_saves(NodeId node, int64_t score, Time now);
    void fade(int64_t halvings);
  };

  Traffic& traffic(ShardId shard, Time now);
  bool is_repairing() const;
  std::optional<ShardId> choose_spare(ShardId wanted, int64_t score, Time now);

  const NodeId self_;
  const ClusterMap& map_;
  const Clock& clock_;
  Post& post_;
  const SizeOf size_of_;
  std::vector<Traffic> traffic_;  // by page shard
};

}  // namespace keyspan::replication
