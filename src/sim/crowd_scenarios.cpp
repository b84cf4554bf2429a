// A crowd at one object must not keep itself going: once its cause has passed, the backlog has to shrink.

#include "sim/runs.h"
#include "sim/stage.h"
#include "sysv/address.h"

namespace keyspan::sim {
namespace {

constexpr int kMachines = 30;
constexpr int kProcesses = 900;
constexpr Duration kOtherCalls = 40ms;  // what a process that is behind spends between visits, on average

// Processes that visit one object on a fixed schedule, across round trips of 1.8 ms.
class Crowd {
 public:
  explicit Crowd(Simulation& sim) : sim_(sim), cluster_(sim, blueprint()) {
    cluster_.boot(100ms);
    sim_.run_for(2s);
  }

  int64_t call(sysv::Request request) {
    std::optional<int64_t> value;
    cluster_.programs(0)->spawn().call(std::move(request)).then([&](const sysv::Result& result) {
      value = result.value;
    });
    sim_.require(sim_.run_until([&] { return value.has_value(); }, 1s), "crowd: a call got no answer");
    return value.value_or(-1);
  }

  // Stalls the object's tail for long enough that a backlog forms, and demands that the crowd catch up.
  void run(int visits_per_second, Process::Routine visit) {
    interval_ = Duration(1s) * kProcesses / visits_per_second;
    visit_ = std::move(visit);
    for (int i = 0; i < kProcesses; ++i) {
      cluster_.programs(i % kMachines)->spawn().run([this](Process& process) { return work(process); });
    }
    watch();
    const int tail = cluster_.audit().agent(cluster_.map().shards.front().chain.back()).machine();
    sim_.after(50ms, faults_.stall_agent(tail));
    for (int i = 0; i < 7; ++i) watch();
    sim_.require(watch() < 50ms, "crowd: it is still behind its schedule");
  }

 private:
  static Blueprint blueprint() {
    Blueprint blueprint{.machines = kMachines, .weather = {.delay = 700us, .jitter = 400us}};
    blueprint.settings.object_shards = blueprint.settings.page_shards = 1;
    return blueprint;
  }

  // Runs for a while, and returns how late the latest visit ended.
  Duration watch() {
    constexpr Duration kSpan = 250ms;
    visits_ = 0;
    latest_ = {};
    sim_.run_for(kSpan);
    sim_.note("{:.0f} visits a second, up to {} ms late", visits_ / seconds(kSpan), latest_ / 1ms);
    return visits_ > 0 ? latest_ : kSpan;
  }

  Task work(Process& process) {
    for (Instant due = sim_.now() + sim_.random().between(0ns, interval_);; due += interval_) {
      co_await process.sleep(due > sim_.now() ? due - sim_.now()
                                              : sim_.random().between(0ns, 2 * kOtherCalls));
      co_await visit_(process);
      latest_ = std::max(latest_, sim_.now() - due);
      ++visits_;
    }
  }

  Simulation& sim_;
  Cluster cluster_;
  Faults faults_{cluster_};
  Duration interval_{};
  Process::Routine visit_;
  int visits_ = 0;
  Duration latest_{};
};

Task send_and_receive(Simulation& sim, Process& process, int32_t queue) {
  const std::string text(256, 'x');
  const int64_t type = sim.random().between(1, 4);
  const sysv::Result sent = co_await process.call(send(queue, type, text));
  const sysv::Result received = co_await process.call(receive(queue, type));
  sim.require(sent.value == 0 && text_of(received) == text, "crowd: a message went astray");
}

// The queue holds 64 of these messages, and each keeps its room for five hops, or seven if its sender slept.
// Once full, it moves 8,570 a second, and the load is 92% of that.
void full_queue_recovers(Simulation& sim) {
  Crowd crowd(sim);
  const auto queue = static_cast<int32_t>(crowd.call(get(sysv::Kind::Queue, IPC_PRIVATE, 0, kCreate)));
  crowd.run(7'900, [&](Process& process) { return send_and_receive(sim, process, queue); });
}

// Whichever member of its chain is slow. Once on quick machines, it stays there.
void hot_shard_leaves_a_slow_machine(Simulation& sim) {
  constexpr int kCallers = 12;
  Stage s(sim, {.machines = kCallers,
                .settings = {.object_shards = 64, .page_shards = 1},
                .weather = {.delay = 800us, .jitter = 400us}});
  const int32_t set = s.make_set(s.spawn(0), 1);
  const auto placement = [&] {
    return s.cluster.map().shards[sysv::shard_of_id(s.cluster.map().settings, set)];
  };
  for (int i = 0; i < 2 * kCallers; ++i) {
    s.spawn(i % kCallers).run([&](Process& process) -> Task {
      for (;;) s.expect((co_await process.call(get_value(set, 0))).value == 1);
    });
  }
  sim.run_for(3s);
  const Placement before = placement();
  sim.run_for(2s);
  s.expect(placement() == before);

  const NodeId slow = sim.random().percent(50) ? before.chain.front() : before.chain.back();
  s.cluster.fabric().set_lag(s.cluster.audit().agent(slow).machine(), 1250us);
  s.await([&] { return std::ranges::count(placement().chain, slow) == 0; });
  const Placement after = placement();
  sim.run_for(3s);
  s.expect(placement() == after);
}

}  // namespace

std::vector<Scenario> crowd_scenarios() {
  return {{"full-queue-recovers", full_queue_recovers},
          {"hot-shard-leaves-a-slow-machine", hot_shard_leaves_a_slow_machine}};
}

}  // namespace keyspan::sim
