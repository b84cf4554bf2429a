#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "model/cluster_map.h"
#include "replication/replica.h"

namespace keyspan::replication {

// Puts the commands that have waited for a move back in the order in which they were made, so that calls that
// blocked meanwhile are served in their turns. Each node sends them again as it hears of the new epoch, so
// the head keeps them here until all have done so.
//
// No command here has been answered, and each node's stay in sequence. So any order is safe, and a late
// node costs only fairness.
class Lineup {
 public:
  Lineup(const ClusterMap& map, const Clock& clock) : map_(map), clock_(clock) {}

  // Whether every member says Resent, or only those that have used the shard.
  static bool awaits_all(const ClusterMap& map) { return map.members.size() <= 64; }

  void open(ShardId shard, const Replica::Sessions& sessions);
  void close(ShardId shard) { lines_.erase(shard); }

  // True if it has taken the command.
  bool hold(Submit& submit);
  void on_resent(NodeId from, ShardId shard);

  // The next command that need wait no longer.
  std::optional<Submit> take();
  Time next_deadline() const;

 private:
  struct Line {
    Time until;
    absl::btree_set<NodeId> awaited;
    std::multimap<Time, Submit> commands;
    std::map<NodeId, Time> latest;  // of each node's commands
  };

  const ClusterMap& map_;
  const Clock& clock_;
  std::map<ShardId, Line> lines_;
};

}  // namespace keyspan::replication
