#pragma once

#include <deque>

#include "sim/map_audit.h"

namespace keyspan::sim {

struct Blueprint {
  int machines = 3;
  int spares = 0;   // of those machines, the last ones, which join later or never
  int voters = 3;   // the first machines
  int domains = 0;  // 0: each machine is its own
  Settings settings;
  pages::CacheOptions cache;
  Weather weather;
};

// The machines, their agents and the network, and what an operator can see of them.
class Cluster {
 public:
  Cluster(Simulation& sim, const Blueprint& blueprint);

  // Starts all but the spares, in any order within `spread`, and waits until they serve.
  void boot(Duration spread);

  // Starts a new agent, unless the machine has one.
  void start(int machine);

  Simulation& sim() const { return sim_; }
  const Blueprint& blueprint() const { return blueprint_; }
  Fabric& fabric() { return fabric_; }
  MapAudit& audit() { return audit_; }
  const ClusterMap& map() const { return audit_.newest(); }
  Hardware& hardware(int machine) { return hardware_[machine]; }

  // Null if the machine has none just now.
  Agent* agent(int machine) const;
  Programs* programs(int machine) const;

  Group everyone() const;
  Group living() const;
  Group except(const Group& group) const;

  // -1 if no node knows of one.
  int leader() const;

  // Whether these machines alone hold a copy of every shard, and whether they hold a quorum of the voters.
  bool holds_every_shard(const Group& group) const;
  bool holds_quorum(const Group& group) const;

  // Empty if all of `group` run programs and every shard is whole. Otherwise, what is amiss.
  std::string unrest(const Group& group) const;
  void await_health(const Group& group, Duration patience);

  // Lets an operator's word be given through every agent of the group.
  void tell_council(const Group& group, const std::function<void(council::Participant&)>& word) const;

  // Faults announce themselves, so that checkers can be strict about the times between them.
  void begin_trouble();
  void end_trouble() { --troubles_; }

  // Since when no fault has been active and the cluster has been healthy; kEndOfTime if that is not so.
  Instant calm_since() const { return calm_since_; }
  bool calm_for(Duration span) const { return calm_since_ <= sim_.now() - span; }

  // Removal from the map is a failure, unless this was called.
  void allow_removal(NodeId id) { removable_.insert(id); }

  static bool is_expelled(const Programs& programs, const ClusterMap& map) {
    return map.standing({programs.incarnation(), programs.agent().id()}) == Standing::Expelled;
  }

 private:
  bool in(const Group& group, NodeId id) const;
  void watch_calm();

  Simulation& sim_;
  const Blueprint blueprint_;
  Fabric fabric_;
  MapAudit audit_;
  std::deque<Hardware> hardware_;
  std::deque<Agent> lives_;
  std::vector<Agent*> agents_;  // the latest on each machine
  int troubles_ = 0;
  Instant calm_since_ = kEndOfTime;
  std::set<NodeId> removable_;
};

}  // namespace keyspan::sim
