#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>

#include "replication/budget.h"
#include "replication/messages.h"

namespace keyspan::replication {

// Keeps a node within its budget, though other nodes decide what it stores.
//
// A head admits growth for its whole chain, so each member tells its heads whom it rations. A source starts a
// move only once the new members have set room aside. Until then the shard is not sealed, and serves on if
// its chain is whole.
class Admission {
 public:
  Admission(NodeId self, const ClusterMap& map, Post& post) : self_(self), map_(map), post_(post) {}

  // Told once of each copy that must wait for room here.
  std::function<void(ShardId, Epoch)> on_refusal = [](ShardId, Epoch) {};

  Budget& budget() { return budget_; }
  const Budget& budget() const { return budget_; }

  // For a step that this node orders.
  Rationing rationing(ShardId shard) const;

  // This node is the source of the shard's move. True if that may start; else on_room() says when.
  bool ask_room(ShardId shard, int64_t bytes);
  bool on_room(NodeId from, const RoomGranted& granted);

  // Requires a map that has reached the move.
  void on_room_wanted(NodeId from, const RoomWanted& wanted);
  void on_pressure(NodeId from, Pressure pressure);

  // Call it before acting on the changed shards.
  void on_map(const MapChange& change);

  // Tells other nodes what has followed from changes to the budget.
  void flush();

  // Copies for which this node has no room.
  size_t copies_refused() const { return wanted_.size(); }
  int64_t bytes_refused() const;

 private:
  struct Asked {
    Epoch epoch = 0;
    Chain targets;  // that have yet to answer
  };

  bool is_current(ShardId shard, Epoch epoch) const;
  bool fits(const RoomWanted& wanted) const;
  void grant_room();
  void tell_heads();

  const NodeId self_;
  const ClusterMap& map_;
  Post& post_;
  Budget budget_;

  absl::btree_map<NodeId, Rationing> pressures_;  // of other nodes, if they ration anyone
  Rationing announced_;
  absl::btree_set<NodeId> told_;  // they know announced_; the others assume that nobody is rationed

  absl::btree_map<ShardId, Asked> asked_;
  absl::btree_map<ShardId, RoomWanted> wanted_;  // object shards come first
  absl::btree_map<ShardId, RoomWanted> granted_;
};

}  // namespace keyspan::replication
