// Races between the end of a process or a lease and those who wait for it.

#include "sim/runs.h"
#include "sim/stage.h"

namespace keyspan::sim {
namespace {

// News of a death travels by message, and must not outrun the undo.
void undo_precedes_news_of_a_death(Simulation& sim) {
  Stage s(sim);
  Process &child = s.stranger(), &other = s.stranger();
  Process& parent = s.spawn(machine_of(child));
  const int32_t set = s.make_set(other, 1);
  const SegmentInfo segment = s.share({&parent, &other});
  s.call(child, operate(set, op(0, -1, SEM_UNDO)));
  s.store(parent, segment, 0);
  sim.after(100ms, s.faults.cut({machine_of(child)}, {s.head()}, false));
  child.kill();
  s.await([&] { return child.is_seen_to_end(); });
  s.store(parent, segment, 1);
  s.expect(s.load(other, segment) == 1);
  s.expect(s.call(other, get_value(set, 0)).value == 1);
}

// Whatever keeps the holder's node from the council, its lock is not freed while it can act.
void undo_waits_for_the_fence(Simulation& sim) {
  Stage s(sim);
  Process &holder = s.stranger(), &waiter = s.stranger();
  const int32_t set = s.make_set(waiter, 1);
  s.call(holder, operate(set, op(0, -1, SEM_UNDO)));
  const Stage::Answer answer = s.begin_to_sleep(waiter, operate(set, op(0, -1)));
  if (sim.random().percent(50)) s.faults.stall_warden(machine_of(holder));
  sim.random().percent(50) ? s.faults.stall_agent(machine_of(holder))
                           : s.faults.isolate({machine_of(holder)});
  s.expect(s.finish(answer).value == 0 && !holder.can_act());
}

// The old leader renews the holder's lease to the last moment, unknown to the new one.
void new_leader_honours_old_leases(Simulation& sim) {
  Stage s(sim);
  Process& holder = s.stranger();
  s.faults.isolate({machine_of(holder), s.cluster.leader()});
  s.await([&] { return s.is_expelled(holder); });
  s.expect(!holder.can_act());
}

// Over ten minutes, clocks that differ by parts in a thousand drift further apart than a fixed margin.
void long_lease_outlasts_clock_drift(Simulation& sim) {
  Stage s(sim, {.lease = 600s});
  Process& holder = s.stranger();
  s.faults.stall_warden(machine_of(holder));
  s.faults.isolate({machine_of(holder)});
  sim.run_for(590s);
  s.await([&] { return s.is_expelled(holder); });
  s.expect(!holder.can_act());
}

void total_outage_kills_nobody(Simulation& sim) {
  Stage s(sim);
  Process &sleeper = s.stranger(), &sender = s.stranger();
  const int32_t queue = s.make_queue(sender);
  const Stage::Answer answer = s.begin_to_sleep(sleeper, receive(queue, 0));
  const Action heal = s.faults.outage();
  const Stage::Answer sent = s.begin(sender, send(queue, 1, "text"));
  sim.run_for(30s);
  s.expect(!sleeper.can_act() && !*sent);
  heal();
  s.expect(text_of(s.finish(answer)) == "text" && s.finish(sent).value == 0);
  s.await([&] { return s.cluster.calm_for(4s); });
}

// Its lease is renewed, but it can neither claim nor give back, so it must not hold the others up for ever.
void leased_but_unreachable_node_is_expelled(Simulation& sim) {
  Stage s(sim);
  Process &reader = s.stranger(), &writer = s.stranger();
  const SegmentInfo segment = s.share({&reader, &writer});
  s.load(reader, segment);
  s.faults.block_connections(machine_of(reader), true);
  s.store(writer, segment, 1);
  s.expect(!reader.can_act());
}

}  // namespace

std::vector<Scenario> lease_scenarios() {
  return {
      {"undo-precedes-news-of-a-death", undo_precedes_news_of_a_death},
      {"undo-waits-for-the-fence", undo_waits_for_the_fence},
      {"new-leader-honours-old-leases", new_leader_honours_old_leases},
      {"long-lease-outlasts-clock-drift", long_lease_outlasts_clock_drift},
      {"total-outage-kills-nobody", total_outage_kills_nobody},
      {"leased-but-unreachable-node-is-expelled", leased_but_unreachable_node_is_expelled},
  };
}

}  // namespace keyspan::sim
