#pragma once

#include <source_location>

#include "sim/calls.h"
#include "sim/faults.h"

namespace keyspan::sim {

// A quiet cluster with one object shard and one page shard, whose processes a scenario moves by hand.
class Stage {
 public:
  using Where = std::source_location;
  using Answer = std::shared_ptr<std::optional<sysv::Result>>;

  explicit Stage(Simulation& sim, const Settings& settings = {}, int machines = 10, int spares = 0);
  Stage(Simulation& sim, const Blueprint& blueprint);  // with any number of shards
  void start_spares();

  Simulation& sim;
  Cluster cluster;
  Faults faults;

  // The first object shard's chain as it is now.
  int head() { return machine_of(cluster.map().shards.front().chain.front()); }
  int tail() { return machine_of(cluster.map().shards.front().chain.back()); }

  Process& spawn(int machine) { return cluster.programs(machine)->spawn(); }

  // A process on a machine that has no part in the story yet: no copy, no vote, no other process.
  Process& stranger();

  Answer begin(Process& process, sysv::Request request, Interruption interruption = {});
  Answer begin_to_sleep(Process& process, sysv::Request request, Where where = Where::current());
  sysv::Result finish(const Answer& answer, Where where = Where::current());
  sysv::Result call(Process& process, sysv::Request request, Where where = Where::current());

  int32_t make_set(Process& process, int value);
  int32_t make_queue(Process& process);

  // A new segment, attached by all of them.
  SegmentInfo share(const std::vector<Process*>& processes);

  // The first byte of the segment. A load gives -1 for SIGBUS.
  void store(Process& process, const SegmentInfo& segment, char value, Where where = Where::current());
  int load(Process& process, const SegmentInfo& segment, Where where = Where::current());

  void expect(bool kept, Where where = Where::current()) const;
  void await(const std::function<bool()>& done, Where where = Where::current());
  void await_health() { cluster.await_health(cluster.living(), 30s); }
  void await_suspicion(const Process& process) {
    await([&] { return cluster.map().find(process.programs().agent().id())->suspected; });
  }
  bool is_expelled(const Process& process) const;

 private:
  int machine_of(NodeId id) { return cluster.audit().agent(id).machine(); }

  Group strangers_;
};

inline int machine_of(const Process& process) { return process.programs().agent().machine(); }

}  // namespace keyspan::sim
