#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <tuple>

#include "model/cluster_map.h"

namespace keyspan::replication {

// Decides when each move that this node is the source of gets its turn. Object shards go first. Page
// shards go a window at a time, those that someone waits for first, so that a miss waits for one shard's
// copy and not for the whole repair.
class CopyQueue {
 public:
  // Queues the move, replacing any earlier one of this shard. Repeating a move changes nothing.
  void add(ShardId shard, Epoch epoch, bool holds_pages);
  void remove(ShardId shard);
  void hurry(ShardId shard, Epoch epoch);

  // The shard to seal and copy now, if any. Follow it with started(), which takes the most that the copy
  // will have in flight to one target.
  std::optional<ShardId> next() const;
  void started(ShardId shard, size_t bytes, Chain targets);

  // True when that was the last target of the shard's present move.
  bool copied(ShardId shard, Epoch epoch, NodeId target);

 private:
  enum class Urgency : uint8_t { Objects, Awaited, Idle };
  using Place = std::tuple<Urgency, uint64_t, ShardId>;

  struct Job {
    Epoch epoch = 0;
    std::optional<Place> place;  // until it starts
    size_t bytes = 0;            // in flight
    Chain targets;
  };

  void enqueue(ShardId shard, Job& job, Urgency urgency);
  void stop_awaiting(NodeId target);

  absl::btree_map<ShardId, Job> jobs_;
  absl::btree_set<Place> line_;
  uint64_t tickets_ = 0;
  absl::btree_map<NodeId, int> owed_by_;  // copies that each target has yet to confirm
  size_t bytes_in_flight_ = 0;
};

}  // namespace keyspan::replication
