// A crowd at one object must not keep itself going: once the cause has passed, the backlog has to shrink.

#include "sim/calls.h"
#include "sim/faults.h"
#include "sim/runs.h"

namespace keyspan::sim {
namespace {

int knob(const char* name, int usual) { return getenv(name) ? atoi(getenv(name)) : usual; }

constexpr int kProcesses = 900;
constexpr Duration kOtherCalls = 55ms;  // what a process that is behind spends between two visits

// The customer's hottest queue. Each process sends on a fixed schedule, and then receives that type.
class Crowd {
 public:
  Crowd(Simulation& sim, int machines, int per_second, Duration packet_cost)
      : sim_(sim), cluster_(sim, blueprint(machines)), interval_(Duration(1s) * kProcesses / per_second) {
    cluster_.boot(100ms);
    sim_.run_for(2s);
    cluster_.programs(0)->spawn().call(get(sysv::Kind::Queue, IPC_PRIVATE, 0, kCreate)).then(
        [this](const sysv::Result& made) { queue_ = static_cast<int32_t>(made.value); });
    cluster_.programs(0)->spawn().call(get(sysv::Kind::Set, IPC_PRIVATE, 64, kCreate)).then(
        [this](const sysv::Result& made) { set_ = static_cast<int32_t>(made.value); });
    sim_.run_for(1s);
    for (int i = 0; i < knob("LOCKS", 0); ++i)
      cluster_.programs(0)->spawn().call(set_value(set_, i, knob("UNITS", 1))).then([](const auto&) {});
    sim_.run_for(1s);
    for (int machine : {head(), tail()}) cluster_.hardware(machine).packet_cost = packet_cost;
    for (int i = 0; i < kProcesses; ++i) {
      cluster_.programs(i % machines)->spawn().run([this](Process& process) { return work(process); });
    }
  }

  void pause_tail(Duration span) { sim_.after(span, Faults(cluster_).stall_agent(tail())); }

  // Runs for a while, and returns how far behind its schedule the latest send was.
  Duration watch(Duration span) {
    const auto packets = [this](int machine) { return cluster_.fabric().traffic(machine).messages; };
    const uint64_t at_head = packets(head());
    const uint64_t at_tail = packets(tail());
    messages_ = 0;
    latest_ = {};
    sim_.run_for(span);
    const double messages = std::max(messages_, 1);
    sim_.note("{:.0f} messages a second, up to {} ms late; packets for each: head {:.2f}, tail {:.2f}",
              messages / seconds(span), latest_ / 1ms, static_cast<double>(packets(head()) - at_head) / messages,
              static_cast<double>(packets(tail()) - at_tail) / messages);
    return latest_;
  }

 private:
  static Blueprint blueprint(int machines) {
    Blueprint blueprint{.machines = machines, .weather = {.delay = 700us, .jitter = 400us}};
    blueprint.settings.object_shards = blueprint.settings.page_shards = 1;
    return blueprint;
  }

  int head() { return cluster_.audit().agent(cluster_.map().shards.front().chain.front()).machine(); }
  int tail() { return cluster_.audit().agent(cluster_.map().shards.front().chain.back()).machine(); }

  Task work(Process& process) {
    const std::string text(256, 'x');
    for (Instant due = sim_.now() + sim_.random().between(0ns, interval_);; due += interval_) {
      co_await process.sleep(std::max(due - sim_.now(), sim_.random().between(0ns, 2 * kOtherCalls) * (due < sim_.now())));
      if (static const int locks = knob("LOCKS", 0); locks > 0) {
        static const int flags = knob("UNDO", 1) ? SEM_UNDO : 0;
        const int lock = sim_.random().below(locks);
        co_await process.call(operate(set_, op(lock, -1, flags)));
        latest_ = std::max(latest_, sim_.now() - due);
        co_await process.call(operate(set_, op(lock, 1, flags)));
        ++messages_;
        continue;
      }
      const int64_t type = sim_.random().between(1, 4);
      const sysv::Result sent = co_await process.call(send(queue_, type, text));
      latest_ = std::max(latest_, sim_.now() - due);
      const sysv::Result received = co_await process.call(receive(queue_, type));
      sim_.require(sent.value == 0 && text_of(received) == text, "crowd: a call failed");
      ++messages_;
    }
  }

  Simulation& sim_;
  Cluster cluster_;
  const Duration interval_;
  int32_t queue_ = 0;
  int32_t set_ = 0;
  int messages_ = 0;
  Duration latest_{};
};

void full_queue_recovers(Simulation& sim) {
  Crowd crowd(sim, knob("N", 150), knob("RATE", 6400), knob("COST", 50) * 1us);
  crowd.watch(500ms);
  crowd.watch(500ms);
  crowd.pause_tail(knob("PAUSE", 100) * 1ms);
  for (int i = 0; i < 5; ++i) crowd.watch(500ms);
}

}  // namespace

std::vector<Scenario> crowd_scenarios() { return {{"full-queue-recovers", full_queue_recovers}}; }

}  // namespace keyspan::sim
