#include "sim/crew.h"
#include "sim/faults.h"
#include "sim/fleet.h"

namespace keyspan::sim {
namespace {

constexpr int kStormKeys = 2300;
constexpr int kOpensPerProcess = 20;
constexpr int kSharedOpens = 10;
constexpr int kCallsPerNode = 667;  // a second
constexpr Duration kScalePatience = 60s;
constexpr Duration kColdStormPatience = 180s;  // each key may wait seconds for new paths

struct Storm {
  int winners = 0;
  std::map<int32_t, int64_t> ids;
};

// All race for one key and open the same few, as copies of one program would. Then each opens some of its
// own.
Task join_storm(Simulation& sim, Storm& storm, Process& process) {
  const sysv::Result race = co_await process.call(get(sysv::Kind::Set, -1, 1, kCreate));
  sim.require(race.value >= 0 || race.value == -EEXIST, "storm: an exclusive creation gave {}", race.value);
  storm.winners += race.value >= 0 ? 1 : 0;
  for (int i = 0; i < kOpensPerProcess; ++i) {
    const auto key = static_cast<int32_t>(i < kSharedOpens ? i + 1 : sim.random().between(1, kStormKeys));
    const sysv::Result opened = co_await process.call(get(sysv::Kind::Set, key, 1, IPC_CREAT | 0600));
    sim.require(opened.value >= 0 && storm.ids.try_emplace(key, opened.value).first->second == opened.value,
                "storm: key {} gave {}", key, opened.value);
  }
}

void run_everywhere(Cluster& cluster, const std::function<Task(Process&)>& program) {
  std::vector<Process*> processes;
  for (int machine : cluster.everyone()) {
    for (int i = 0; i < kProcessesPerNode; ++i) {
      processes.push_back(&cluster.programs(machine)->spawn());
      processes.back()->run(program);
    }
  }
  const Duration patience =
      cluster.blueprint().weather.cold_start > 0ns ? kColdStormPatience : kScalePatience;
  for (const Instant end = cluster.sim().now() + patience;
       !std::ranges::all_of(processes, &Process::exited);) {
    cluster.sim().require(cluster.sim().now() < end, "storm: some calls were never answered");
    cluster.sim().run_for(1ms);
  }
}

// Returns its sets, by key.
std::vector<int32_t> run_storm(Cluster& cluster) {
  Simulation& sim = cluster.sim();
  Storm storm;
  run_everywhere(cluster, [&](Process& process) { return join_storm(sim, storm, process); });
  sim.require(storm.winners == 1, "storm: an exclusive creation had {} winners", storm.winners);
  std::vector<int32_t> sets;
  sets.reserve(storm.ids.size());
  for (const auto& [key, id] : storm.ids) sets.push_back(static_cast<int32_t>(id));
  return sets;
}

Task hammer(Simulation& sim, int32_t set, Instant until, Process& process) {
  while (sim.now() < until) {
    const sysv::Result read = co_await process.call(get_value(set, 0));
    sim.require(read.value == 0, "storm: the hot set gave {}", read.value);
  }
}

// Every process calls one set flat out, so its home has far more work than it can do.
void run_hot_spot(Cluster& cluster, int32_t set) {
  Simulation& sim = cluster.sim();
  const Instant until = sim.now() + 3 * cluster.map().settings.lease;
  run_everywhere(cluster, [&](Process& process) { return hammer(sim, set, until, process); });
}

// The customer's rate for each machine, over all the sets, so that every node talks to nearly every other.
class SpreadLoad {
 public:
  SpreadLoad(Cluster& cluster, std::vector<int32_t> sets) : sim_(cluster.sim()), sets_(std::move(sets)) {
    for (int machine : cluster.everyone()) {
      for (int i = 0; i < kProcessesPerNode; ++i)
        cluster.programs(machine)->spawn().run([this](Process& process) { return work(process); });
    }
  }

  void run_for(Duration span) {
    times_.clear();
    sim_.run_for(span);
    sim_.require(!times_.empty(), "load: no call was answered");
    std::ranges::sort(times_);
    fmt::print("{:.0f} calls a second: p50 {:.1f} ms, p99 {:.1f} ms, longest {} ms\n",
               static_cast<double>(times_.size()) / seconds(span), 1000 * seconds(times_[times_.size() / 2]),
               1000 * seconds(times_[times_.size() * 99 / 100]), times_.back() / 1ms);
  }

  void stop() { stopped_ = true; }

 private:
  Task work(Process& process) {
    constexpr Duration kMeanGap = Duration(1s) * kProcessesPerNode / kCallsPerNode;
    for (Instant due = sim_.now(); !stopped_;) {
      due = std::max(due, sim_.now() - 100ms) + sim_.random().between(0ns, 2 * kMeanGap);
      if (due > sim_.now()) co_await process.sleep(due - sim_.now());
      const Instant began = sim_.now();
      const sysv::Result read = co_await process.call(get_value(sim_.random().pick(sets_), 0));
      sim_.require(read.value == 0, "load: a set gave {}", read.value);
      times_.push_back(sim_.now() - began);
    }
  }

  Simulation& sim_;
  std::vector<int32_t> sets_;
  std::vector<Duration> times_;
  bool stopped_ = false;
};

void await_expulsion(Cluster& cluster, NodeId victim) {
  cluster.sim().require(
      cluster.sim().run_until([&] { return cluster.map().find(victim)->incarnation == kNoIncarnation; },
                              kScalePatience),
      "recovery: the crashed node was never expelled");
}

NodeId crash_a_head(Cluster& cluster, Faults& faults) {
  const NodeId victim = cluster.map().shards.front().chain.front();
  faults.crash(cluster.audit().agent(victim).machine());
  return victim;
}

}  // namespace

void run_council_at_scale(Simulation& sim, const Fleet& fleet) {
  const int nodes = fleet.nodes;
  Cluster cluster(sim, small_machines(fleet));
  Meter meter(cluster);
  const auto settle = [&](const char* phase) {
    sim.run_for(cluster.map().settings.lease);
    cluster.await_health(cluster.living(), kScalePatience);
    meter.end_phase(phase);
  };
  start_up(cluster, fleet, meter);
  settle("idle");
  Faults faults(cluster);
  sim.after(200ms, faults.stall_agent(cluster.leader()));
  settle("leader stalls");
  const Group strangers{nodes - 3, nodes - 2, nodes - 1};
  const Action heal = faults.cut(strangers, {cluster.leader()}, true);
  cluster.audit().withdraw_excuses();
  settle("3 cut from it");
  settle("still cut");
  heal();
  faults.crash(cluster.leader());
  settle("leader crashes");
  settle("afterwards");
}

void run_spread_load(Simulation& sim, const Fleet& fleet) {
  Cluster cluster(sim, small_machines(fleet));
  Meter meter(cluster);
  start_up(cluster, fleet, meter);
  cluster.fabric().weather().cold_start = 0ns;  // this load needs every path open, and keeps it so
  SpreadLoad load(cluster, run_storm(cluster));
  meter.end_phase("creation storm");
  const auto run = [&](const char* phase, Duration span) {
    load.run_for(span);
    meter.end_phase(phase);
  };
  run("first contacts", 2s);
  run("load", 2s);
  Faults faults(cluster);
  const NodeId victim = crash_a_head(cluster, faults);
  run("crash", 1s);
  run("its lease ends", cluster.map().settings.lease);
  load.stop();
  await_expulsion(cluster, victim);
  cluster.await_health(cluster.living(), kScalePatience);
}

void run_at_scale(Simulation& sim, const Fleet& fleet) {
  Cluster cluster(sim, small_machines(fleet));
  Meter meter(cluster);
  start_up(cluster, fleet, meter);
  sim.run_for(2s);
  meter.end_phase("idle");
  const int32_t set = run_storm(cluster).front();
  meter.end_phase("creation storm");
  if (fleet.packet_cost > 0ns) {
    run_hot_spot(cluster, set);
    meter.end_phase("one hot set");
  }

  // A workload has 4.5 seats on average.
  Crew crew(cluster);
  for (int i = 0; i < fleet.nodes * kProcessesPerNode * 2 / 9; ++i) {
    crew.add(i % 20 == 0  ? make_page_workload(cluster, crew.tempo())
             : i % 2 == 0 ? make_semaphore_workload(cluster, crew.tempo())
                          : make_message_workload(cluster, crew.tempo()));
  }
  crew.tempo().longest_pause = 20ms;
  crew.start();
  sim.run_for(1s);
  meter.end_phase("load");

  crew.tempo().longest_pause = 1s;
  Faults faults(cluster);
  const NodeId victim = crash_a_head(cluster, faults);
  cluster.await_health(cluster.living(), kScalePatience);
  meter.end_phase("crash: repair");
  await_expulsion(cluster, victim);
  meter.end_phase("crash: expulsion");
  crew.finish();
  meter.end_phase("audit");
}

}  // namespace keyspan::sim
