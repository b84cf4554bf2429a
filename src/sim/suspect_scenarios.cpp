// Calls that wait for a suspected node, and controls that must not wait for ever.

#include "sim/runs.h"
#include "sim/stage.h"

namespace keyspan::sim {
namespace {

constexpr int32_t kKey = 7;
constexpr Duration kSuspectHop = 1200us;

// The calls of the two streams come whether or not earlier ones have ended.
void expect_to_pass_streams(Simulation& sim, int command, const sysv::Request& stream) {
  Stage s(sim, {.machines = 10,
                .settings = {.object_shards = 1, .page_shards = 1},
                .weather = {.delay = kSuspectHop, .jitter = kSuspectHop / 4}});
  Process &owner = s.stranger(), &holder = s.stranger(), &sleeper = s.stranger();
  const auto set = static_cast<int32_t>(s.call(owner, get(sysv::Kind::Set, kKey, 2, kCreate)).value);
  s.call(holder, operate(set, op(0, 1, SEM_UNDO)));
  s.begin_to_sleep(sleeper, operate(set, op(0, 0)));
  sim.every(kSuspectHop / 2, [&] {
    for (const sysv::Request& request : {get_value(set, 1), stream})
      s.begin(s.spawn(sim.random().pick(s.cluster.everyone())), request);
  });
  sim.run_for(50 * kSuspectHop);
  const Instant began = sim.now();
  const std::array<uint16_t, 2> values{};
  const Stage::Answer answer = s.begin(owner, sysv::Control{.kind = sysv::Kind::Set,
                                                            .id = set,
                                                            .command = command,
                                                            .input = copy_bytes(&values, sizeof(values))});
  sim.require(sim.run_until([&] { return answer->has_value(); }, 4000 * kSuspectHop),
              "the control is starved");
  sim.note("the control took {:.1f} hops", seconds(sim.now() - began) / seconds(kSuspectHop));
  s.expect(s.finish(answer).value == 0);
}

void removal_passes_look_ups(Simulation& sim) {
  expect_to_pass_streams(sim, IPC_RMID, get(sysv::Kind::Set, kKey, 1, 0));
}

void setall_passes_listings(Simulation& sim) {
  expect_to_pass_streams(sim, SETALL, control(sysv::Kind::Set, 0, SEM_INFO));
}

// A wait for zero and a later count both wait for a stalled holder. The waiter's machine crashes meanwhile.
void count_skips_a_dead_latecomer(Simulation& sim) {
  Stage s(sim);
  Process &counter = s.stranger(), &holder = s.stranger(), &dead = s.stranger();
  const int32_t set = s.make_set(counter, 1);
  s.call(holder, operate(set, op(0, 1, SEM_UNDO)));
  s.begin_to_sleep(s.spawn(machine_of(counter)), operate(set, op(0, 0)));
  s.expect(s.call(counter, count_sleepers(set, 0, true)).value == 1);
  sim.after(1s, s.faults.stall_agent(machine_of(holder)));
  s.await_suspicion(holder);
  s.begin_to_sleep(dead, operate(set, op(0, 0)));
  s.faults.crash(machine_of(dead));
  s.expect(s.call(counter, count_sleepers(set, 0, true)).value == 1);
}

// The same with a take, which makes its dead process a holder only when the stall ends.
void value_omits_a_dead_latecomer(Simulation& sim) {
  Stage s(sim);
  Process &reader = s.stranger(), &holder = s.stranger(), &dead = s.stranger();
  const int32_t set = s.make_set(reader, 0);
  s.call(holder, operate(set, op(0, 1, SEM_UNDO)));
  sim.after(1s, s.faults.stall_agent(machine_of(holder)));
  s.await_suspicion(holder);
  s.begin_to_sleep(dead, operate(set, op(0, -1, SEM_UNDO)));
  sim.after(1500ms, s.faults.stall_agent(machine_of(dead)));
  dead.kill();
  s.await([&] { return dead.is_seen_to_end(); });
  s.expect(s.call(reader, get_value(set, 0)).value == 1);
}

// And with an attach, which waits to learn whether a removed segment still exists.
void status_omits_a_dead_latecomer(Simulation& sim) {
  Stage s(sim);
  Process &reader = s.stranger(), &sharer = s.stranger(), &dead = s.stranger();
  const auto id =
      static_cast<int32_t>(s.call(sharer, get(sysv::Kind::Segment, IPC_PRIVATE, 1, kCreate)).value);
  s.call(sharer, attach(id));
  s.call(sharer, control(sysv::Kind::Segment, id, IPC_RMID));
  sim.after(1s, s.faults.stall_agent(machine_of(sharer)));
  s.begin_to_sleep(dead, attach(id));
  sim.after(1500ms, s.faults.stall_agent(machine_of(dead)));
  dead.kill();
  s.expect(attachments_of(s.call(reader, control(sysv::Kind::Segment, id, IPC_STAT))) == 1);
}

}  // namespace

std::vector<Scenario> suspect_scenarios() {
  return {
      {"removal-passes-look-ups", removal_passes_look_ups},
      {"setall-passes-listings", setall_passes_listings},
      {"count-skips-a-dead-latecomer", count_skips_a_dead_latecomer},
      {"value-omits-a-dead-latecomer", value_omits_a_dead_latecomer},
      {"status-omits-a-dead-latecomer", status_omits_a_dead_latecomer},
  };
}

}  // namespace keyspan::sim
