// Which slow nodes the council relieves of their shards, and which it must not.

#include "sim/runs.h"
#include "sim/stage.h"

namespace keyspan::sim {
namespace {

class SlowStage : public Stage {
 public:
  SlowStage(Simulation& sim, int machines, int domains = 0, uint8_t copies = 2)
      : Stage(sim, Blueprint{.machines = machines,
                             .domains = domains,
                             .settings = {.copies = copies, .object_shards = 8, .page_shards = 8},
                             .weather = {.delay = sim.random().spread(20us, 1ms)}}) {}

  int any() { return sim.random().pick(cluster.everyone()); }
  Relief relief(int machine) const { return cluster.map().find(cluster.agent(machine)->id())->relief; }

  int64_t count_relieved() const {
    return std::ranges::count_if(cluster.map().members,
                                 [](const auto& each) { return each.second.is_relieved(); });
  }

  bool holds_shards(int machine) const {
    return std::ranges::any_of(cluster.map().shards, [&](const Placement& placement) {
      return std::ranges::count(placement.chain, cluster.agent(machine)->id()) > 0;
    });
  }

  // Its loop is held up for 60 ms in every 100, with a processor for `work` of that.
  void hold_up(int machine, Duration work) {
    sim.after(sim.random().between(0ms, 100ms), [this, machine, work] {
      sim.every(100ms, [this, machine, work] { cluster.agent(machine)->occupy(60ms, work); });
    });
  }

  void await_relief(int machine, Duration patience = 30s) {
    sim.require(sim.run_until([&] { return !holds_shards(machine); }, patience),
                "relief: a sick node keeps its shards");
    expect(count_relieved() == 1);
  }

  void expect_no_relief() {
    sim.require(!sim.run_until([&] { return count_relieved() > 0; }, 20s),
                "relief: a node was relieved without cause");
  }
};

// Losses are chance, so they may take a second check.
void slow_node_loses_its_shards(Simulation& sim) {
  SlowStage s(sim, sim.random().between(4, 9));
  const int sick = s.any();
  const Relief cause =
      sim.random().one_of({Relief::Lossy, Relief::Distant, Relief::Congested, Relief::Starved});
  if (cause == Relief::Lossy) s.cluster.fabric().set_bad_link(sick, 5);
  if (cause == Relief::Distant) s.cluster.fabric().set_lag(sick, 10ms);
  if (cause == Relief::Congested) s.cluster.fabric().set_bad_link(sick, 0, 15ms);
  if (cause == Relief::Starved) s.hold_up(sick, 0ms);
  const Instant began = sim.now();
  s.await_relief(sick, cause == Relief::Lossy ? 30s : 10s);
  sim.note("relieved after {:.1f} s: {}", seconds(sim.now() - began), describe(s.relief(sick)));
  s.expect(s.relief(sick) == cause || (cause == Relief::Congested && s.relief(sick) == Relief::Distant));

  Process& process = s.spawn(sick);
  s.expect(s.call(process, get_value(s.make_set(process, 3), 0)).value == 3);
}

void distant_node_is_found_though_all_agents_stall_a_little(Simulation& sim) {
  SlowStage s(sim, sim.random().between(4, 7));
  for (const int machine : s.cluster.everyone()) {
    sim.after(sim.random().between(0ms, 400ms), [&sim, &s, machine] {
      sim.every(400ms, [&s, machine] { s.cluster.agent(machine)->occupy(50ms, 0ms); });
    });
  }
  const int sick = s.any();
  s.cluster.fabric().set_lag(sick, 20ms);
  s.await_relief(sick);
}

void shards_return_after_a_growing_time(Simulation& sim) {
  SlowStage s(sim, 4);
  const int sick = s.any();
  for (const Duration term : {30s, 60s}) {
    s.cluster.fabric().set_lag(sick, 10ms);
    s.await_relief(sick);
    s.cluster.fabric().set_lag(sick, {});
    s.expect(!sim.run_until([&] { return s.holds_shards(sick); }, term));
    s.expect(sim.run_until([&] { return s.holds_shards(sick); }, 10s));
    s.await_health();
  }
}

void node_that_stays_slow_gets_no_shards_back(Simulation& sim) {
  SlowStage s(sim, 4);
  const int sick = s.any();
  s.cluster.fabric().set_lag(sick, 10ms);
  s.await_relief(sick);
  s.expect(!sim.run_until([&] { return s.holds_shards(sick); }, 45s));
}

// It is as slow as a sick one, but from its own work or traffic.
void busy_node_keeps_its_shards(Simulation& sim) {
  SlowStage s(sim, sim.random().between(4, 6));
  const int busy = s.any();
  if (sim.random().percent(50)) {
    s.hold_up(busy, 60ms);
  } else {
    s.cluster.fabric().set_bad_link(busy, sim.random().one_of({0, 5}), 15ms);
    sim.every(100ms, [&] { s.cluster.fabric().add_traffic(busy, 5 << 20); });
  }
  s.expect_no_relief();
}

// Two short stalls set off a check, during which comes one long stall or cut.
void passing_fault_relieves_nobody(Simulation& sim) {
  SlowStage s(sim, 5);
  const int victim = s.any();
  for (int stalls = 0; stalls < 2; ++stalls) {
    s.cluster.agent(victim)->occupy(80ms, 0ms);
    sim.run_for(300ms);
  }
  sim.run_for(sim.random().between(0s, 1s));
  const Action end = sim.random().percent(50) ? s.faults.stall_agent(victim) : s.faults.isolate({victim});
  sim.run_for(sim.random().between(100ms, 2500ms));
  end();
  s.expect_no_relief();
}

void evenly_slow_cluster_relieves_nobody(Simulation& sim) {
  SlowStage s(sim, sim.random().between(4, 7));
  const int64_t way = sim.random().below(4);
  for (const int machine : s.cluster.everyone()) {
    if (way == 0) s.cluster.fabric().set_bad_link(machine, 2);
    if (way == 1) s.cluster.fabric().set_bad_link(machine, 0, 15ms);
    if (way == 2) s.cluster.fabric().set_lag(machine, 10ms);
    if (way == 3) s.hold_up(machine, 0ms);
  }
  s.expect_no_relief();
}

void few_of_many_slow_nodes_are_relieved(Simulation& sim) {
  SlowStage s(sim, 8);
  s.cluster.fabric().set_bad_link(3, 8);
  s.cluster.fabric().set_lag(6, 10ms);
  s.await([&] { return s.count_relieved() > 0; });
  sim.require(!sim.run_until([&] { return s.count_relieved() > 1; }, 20s),
              "relief: too many nodes are relieved");
}

void relief_yields_to_the_copies(Simulation& sim) {
  SlowStage s(sim, 4, 0, 3);
  s.faults.relieve(0);
  s.await_relief(0);
  s.faults.relieve(1);
  sim.run_for(2s);
  s.expect(s.relief(1) == Relief::None);
  s.faults.crash(3);
  s.await_health();
  s.expect(s.count_relieved() == 0);
  for (const Placement& placement : s.cluster.map().shards) s.expect(placement.chain.size() == 3);
}

// Machines 0 and 2 are one domain, and 1 the other.
void relief_keeps_the_domains(Simulation& sim) {
  SlowStage s(sim, 3, 2);
  s.faults.relieve(1);
  sim.run_for(2s);
  s.expect(s.count_relieved() == 0);
  s.faults.relieve(2);
  s.await_relief(2);
}

void relief_yields_to_memory(Simulation& sim) {
  SlowStage s(sim, 4);
  s.faults.relieve(3);
  s.await_relief(3);
  Agent& cramped = *s.cluster.agent(1);
  cramped.post([&] { cramped.node().on_memory_reading({.limit = 1 << 30, .heap = 800 << 20}); });
  s.await([&] { return s.holds_shards(3); });
}

}  // namespace

std::vector<Scenario> relief_scenarios() {
  return {
      {"slow-node-loses-its-shards", slow_node_loses_its_shards},
      {"distant-node-is-found-though-all-agents-stall-a-little",
       distant_node_is_found_though_all_agents_stall_a_little},
      {"shards-return-after-a-growing-time", shards_return_after_a_growing_time},
      {"node-that-stays-slow-gets-no-shards-back", node_that_stays_slow_gets_no_shards_back},
      {"busy-node-keeps-its-shards", busy_node_keeps_its_shards},
      {"passing-fault-relieves-nobody", passing_fault_relieves_nobody},
      {"evenly-slow-cluster-relieves-nobody", evenly_slow_cluster_relieves_nobody},
      {"few-of-many-slow-nodes-are-relieved", few_of_many_slow_nodes_are_relieved},
      {"relief-yields-to-the-copies", relief_yields_to_the_copies},
      {"relief-keeps-the-domains", relief_keeps_the_domains},
      {"relief-yields-to-memory", relief_yields_to_memory},
  };
}

}  // namespace keyspan::sim
