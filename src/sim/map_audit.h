#pragma once

#include <map>
#include <set>

#include "model/cluster_map.h"
#include "sim/agent.h"

namespace keyspan::sim {

// Sees every map that any node adopts, and checks the council's decisions against what really happened.
class MapAudit {
 public:
  explicit MapAudit(Simulation& sim) : sim_(sim) {}

  void on_start(Agent& agent) { agents_[agent.id()] = &agent; }
  void on_map(const ClusterMap& map);

  const ClusterMap& newest() const { return newest_; }
  Agent& agent(NodeId id) const { return *agents_.at(id); }

  // A fault may rightly get this machine expelled. Any other expulsion fails the run.
  void excuse(int machine) { excused_.insert(machine); }
  // A new cluster may start while nodes of the old one live, if their programs are frozen.
  void allow_new_cluster() { new_cluster_allowed_ = true; }
  void withdraw_excuses() { excused_.clear(); }

  // Whether some shard of that kind has lost every copy.
  bool objects_lost() const { return objects_lost_; }
  bool pages_lost() const { return pages_lost_; }

 private:
  void check_members(const ClusterMap& map);
  void check_pids(const ClusterMap& map) const;
  bool is_reboot(const ClusterMap& map) const;
  void check_shard(ShardId shard, const Placement& before, const Placement& after, bool is_reboot);
  std::string describe(const Chain& chain) const;

  Simulation& sim_;
  std::map<NodeId, Agent*> agents_;
  ClusterMap newest_;
  std::map<MapVersion, ClusterMap> recent_;
  std::set<NodeId> holders_;  // at any time
  std::set<int> excused_;
  bool new_cluster_allowed_ = false;
  bool objects_lost_ = false;
  bool pages_lost_ = false;
};

}  // namespace keyspan::sim
