// Races between leases, the council and pages.

#include "sim/runs.h"
#include "sim/stage.h"

namespace keyspan::sim {
namespace {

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

void cut_pair_relays(Simulation& sim) {
  Stage s(sim);
  Process& caller = s.stranger();
  const int32_t set = s.make_set(caller, 0);
  s.faults.cut({machine_of(caller)}, {s.head(), s.tail()}, sim.random().percent(50));
  for (int turn = 0; turn < 20; ++turn, sim.run_for(1s))
    s.expect(s.call(caller, operate(set, op(0, 1))).value == 0);
  s.expect(s.call(caller, get_value(set, 0)).value == 20);
}

// Its lease is renewed, but it can neither claim nor give back, so it must not hold the others up for ever.
void leased_but_unreachable_node_is_expelled(Simulation& sim) {
  Stage s(sim);
  Process &reader = s.stranger(), &writer = s.stranger();
  const SegmentInfo segment = s.share({&reader, &writer});
  s.load(reader, segment);
  s.faults.block_connections(machine_of(reader));
  s.store(writer, segment, 1);
  s.expect(!reader.can_act());
}

void voters_return_with_old_disks(Simulation& sim) {
  Stage s(sim);
  Process& caller = s.stranger();
  const int32_t set = s.make_set(caller, 3);
  for (int voter : {0, 1, 2}) {
    s.faults.crash(voter, sim.random().one_of({DiskFate::Old, DiskFate::Empty}))();
    s.await([&] { return s.cluster.calm_for(1s); });
  }
  s.expect(s.call(caller, get_value(set, 0)).value == 3);
}

void whole_council_restarts(Simulation& sim) {
  Stage s(sim);
  Process &holder = s.stranger(), &other = s.stranger();
  const int32_t set = s.make_set(other, 1);
  s.call(holder, operate(set, op(0, -1, SEM_UNDO)));
  const bool keeps_a_copy = s.head() > 2 || s.tail() > 2;
  for (int voter : {0, 1, 2}) sim.after(sim.random().spread(1ms, 10s), s.faults.crash(voter));
  s.await([&] { return s.cluster.living().size() == s.cluster.everyone().size() && holder.can_act(); });
  s.expect(!keeps_a_copy || s.call(other, get_value(set, 0)).value == 0);
}

void lost_council_needs_an_operator(Simulation& sim) {
  Stage s(sim);
  Process& caller = s.stranger();
  const int32_t set = s.make_set(caller, 3);
  const bool keeps_a_copy = s.head() > 2 || s.tail() > 2;
  for (int voter : {0, 1, 2}) sim.after(1s, s.faults.crash(voter, DiskFate::Empty));
  sim.run_for(15s);
  s.expect(caller.alive() && !caller.can_act());
  s.cluster.tell_council({machine_of(caller)},
                         [](council::Participant& council) { council.force_recovery(); });
  s.await([&] { return caller.can_act(); });
  s.expect(!keeps_a_copy || s.call(caller, get_value(set, 0)).value == 3);
}

void reboot_starts_empty(Simulation& sim) {
  Stage s(sim);
  s.call(s.stranger(), get(sysv::Kind::Set, 7, 1, kCreate));
  for (int machine : s.cluster.everyone()) sim.after(sim.random().between(0s, 5s), s.faults.crash(machine));
  sim.run_for(5s);
  s.await([&] { return s.cluster.calm_for(1s); });
  s.expect(s.call(s.stranger(), get(sysv::Kind::Set, 7, 1, 0)).value == -ENOENT);
}

// The survivor holds no shard, but its programs have seen the old cluster.
void reboot_waits_for_a_leased_node(Simulation& sim) {
  Stage s(sim);
  Process& survivor = s.stranger();
  const int32_t set = s.make_set(survivor, 1);
  const Action heal = s.faults.isolate({machine_of(survivor)});
  for (int machine : s.cluster.except({machine_of(survivor)})) s.faults.crash(machine)();
  sim.run_for(10s);
  heal();
  s.expect(s.call(survivor, get_value(set, 0)).value < 0 && s.cluster.audit().objects_lost());
}

// The reader's mapping outlives its agent's attention.
void write_waits_for_a_stalled_reader(Simulation& sim) {
  Stage s(sim);
  Process &reader = s.stranger(), &writer = s.stranger();
  const SegmentInfo segment = s.share({&reader, &writer});
  s.expect(s.load(reader, segment) == 0);
  sim.after(sim.random().between(1s, 5s), s.faults.stall_agent(machine_of(reader)));
  s.store(writer, segment, 1);
  s.await([&] { return reader.can_act() || !reader.alive(); });
  s.expect(!reader.alive() || s.load(reader, segment) == 1);
}

void lost_page_is_handed_back(Simulation& sim) {
  Stage s(sim);
  Process &writer = s.stranger(), &reader = s.stranger();
  const SegmentInfo segment = s.share({&writer, &reader});
  s.store(writer, segment, 1);
  const Action heal = s.faults.isolate({machine_of(writer)});
  s.expect(s.load(reader, segment) == -1);
  heal();
  s.await([&] { return s.cluster.calm_for(1s); });
  s.expect(s.load(reader, segment) == 1);
}

void idle_writer_loses_nothing(Simulation& sim) {
  Stage s(sim, false);
  Process &writer = s.stranger(), &reader = s.stranger();
  const SegmentInfo segment = s.share({&writer, &reader});
  s.store(writer, segment, 1);
  sim.run_for(200ms);
  s.faults.crash(machine_of(writer));
  s.expect(s.load(reader, segment) == 1);
}

void released_work_is_never_lost(Simulation& sim) {
  Stage s(sim);
  Process &writer = s.stranger(), &reader = s.stranger();
  const SegmentInfo segment = s.share({&writer, &reader});
  const int32_t queue = s.make_queue(reader);
  const Stage::Answer answer = s.begin_to_sleep(reader, receive(queue, 0));
  s.store(writer, segment, 1);
  s.begin(writer, send(queue, 1, "done"));
  s.finish(answer);
  s.faults.crash(machine_of(writer));
  s.expect(s.load(reader, segment) == 1);
}

void lost_shard_never_reads_as_zeros(Simulation& sim) {
  Stage s(sim);
  Process &writer = s.stranger(), &reader = s.stranger();
  const SegmentInfo segment = s.share({&writer, &reader});
  s.store(writer, segment, 1);
  sim.run_for(1s);
  const Chain chain = s.cluster.map().shards.back().chain;
  for (NodeId id : chain) sim.after(1s, s.faults.crash(s.cluster.audit().agent(id).machine()));
  s.expect(s.load(reader, segment) == -1);
  s.cluster.tell_council({machine_of(reader)}, [](council::Participant& council) { council.accept_loss(); });
  s.await([&] { return s.cluster.calm_for(1s); });
  s.expect(s.load(reader, segment) == -1);
}

}  // namespace

std::vector<Scenario> lease_scenarios() {
  return {
      {"undo-waits-for-the-fence", undo_waits_for_the_fence},
      {"new-leader-honours-old-leases", new_leader_honours_old_leases},
      {"total-outage-kills-nobody", total_outage_kills_nobody},
      {"cut-pair-relays", cut_pair_relays},
      {"leased-but-unreachable-node-is-expelled", leased_but_unreachable_node_is_expelled},
      {"voters-return-with-old-disks", voters_return_with_old_disks},
      {"whole-council-restarts", whole_council_restarts},
      {"lost-council-needs-an-operator", lost_council_needs_an_operator},
      {"reboot-starts-empty", reboot_starts_empty},
      {"reboot-waits-for-a-leased-node", reboot_waits_for_a_leased_node},
      {"write-waits-for-a-stalled-reader", write_waits_for_a_stalled_reader},
      {"lost-page-is-handed-back", lost_page_is_handed_back},
      {"idle-writer-loses-nothing", idle_writer_loses_nothing},
      {"released-work-is-never-lost", released_work_is_never_lost},
      {"lost-shard-never-reads-as-zeros", lost_shard_never_reads_as_zeros},
  };
}

}  // namespace keyspan::sim
