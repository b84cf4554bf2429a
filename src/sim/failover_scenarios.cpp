// Races between calls and the failure of a chain or of the path to it.

#include "sim/runs.h"
#include "sim/stage.h"

namespace keyspan::sim {
namespace {

// The call commits, its answer is lost, and then a copy dies.
void retry_gets_the_stored_result(Simulation& sim) {
  Stage s(sim);
  Process& caller = s.stranger();
  const int32_t queue = s.make_queue(caller);
  s.call(caller, send(queue, 1, "first"));
  s.call(caller, send(queue, 1, "second"));
  const Action heal = s.faults.cut({s.tail()}, s.cluster.except({s.head(), s.tail()}), false);
  const Stage::Answer answer = s.begin(caller, receive(queue, 0));
  sim.run_for(20ms);
  s.faults.crash(s.tail());
  heal();
  s.expect(text_of(s.finish(answer)) == "first");
  s.expect(text_of(s.call(caller, receive(queue, 0))) == "second");
}

void creation_race_spans_a_failover(Simulation& sim) {
  Stage s(sim);
  std::vector<Stage::Answer> answers(3);
  for (Stage::Answer& answer : answers) answer = s.begin(s.stranger(), get(sysv::Kind::Set, 7, 1, kCreate));
  sim.run_for(sim.random().spread(50us, 30ms));
  s.faults.crash(sim.random().one_of({s.head(), s.tail()}));
  int winners = 0;
  for (const Stage::Answer& answer : answers) {
    const int64_t value = s.finish(answer).value;
    s.expect(value >= 0 || value == -EEXIST);
    winners += value >= 0 ? 1 : 0;
  }
  s.expect(winners == 1);
}

void sleepers_keep_their_order_across_a_failover(Simulation& sim) {
  Stage s(sim);
  Process &first = s.stranger(), &second = s.stranger(), &sender = s.stranger();
  const int32_t queue = s.make_queue(sender);
  s.cluster.hardware(machine_of(first)).clock.jump_wall(9s);
  s.cluster.hardware(machine_of(second)).clock.jump_wall(-9s);
  s.faults.crash(s.head());
  const Stage::Answer early = s.begin(first, receive(queue, 0));
  sim.run_for(100ms);
  const Stage::Answer late = s.begin(second, receive(queue, 0));
  s.await_health();
  s.call(sender, send(queue, 1, "first"));
  s.call(sender, send(queue, 1, "second"));
  s.expect(text_of(s.finish(early)) == "first" && text_of(s.finish(late)) == "second");
}

void undo_applies_once_across_failovers(Simulation& sim) {
  Stage s(sim);
  Process &holder = s.stranger(), &other = s.stranger();
  const int32_t set = s.make_set(other, 5);
  s.call(holder, operate(set, op(0, -2, SEM_UNDO)));
  s.faults.crash(machine_of(holder));
  s.await([&] { return s.is_expelled(holder); });
  sim.run_for(sim.random().spread(10us, 10ms));
  s.faults.crash(s.head());
  s.await_health();
  s.expect(s.call(other, get_value(set, 0)).value == 5);
}

void caller_and_head_confirm_nothing_alone(Simulation& sim) {
  Stage s(sim);
  Process &caller = s.spawn(s.head()), &other = s.stranger();
  const int32_t set = s.make_set(other, 0);
  s.faults.isolate({s.head()});
  const Stage::Answer answer = s.begin(caller, operate(set, op(0, 1)));
  s.await([&] { return s.is_expelled(caller); });
  s.expect(!*answer && s.call(other, get_value(set, 0)).value == 0);
}

void minority_holds_both_copies(Simulation& sim) {
  Stage s(sim);
  Process& caller = s.stranger();
  const int32_t set = s.make_set(caller, 3);
  const Action heal = s.faults.isolate({s.head(), s.tail()});
  const Stage::Answer answer = s.begin(caller, get_value(set, 0));
  sim.run_for(10s);
  s.expect(!*answer);
  heal();
  s.expect(s.finish(answer).value == 3);
}

void expelled_node_holds_the_last_copy(Simulation& sim) {
  Stage s(sim);
  Process& caller = s.stranger();
  const int32_t set = s.make_set(caller, 3);
  const Action heal = s.faults.isolate({s.head()});
  sim.after(1s, s.faults.crash(s.tail()));
  sim.run_for(10s);
  heal();
  s.expect(s.call(caller, get_value(set, 0)).value == 3);
}

void new_copy_dies_during_repair(Simulation& sim) {
  Stage s(sim);
  const int32_t set = s.make_set(s.stranger(), 3);
  const auto move = [&] { return s.cluster.map().shards.front().move; };
  const Action restart = s.faults.crash(s.head());
  s.await([&] { return move().has_value() || s.cluster.agent(s.head()) != nullptr; });
  const int target = s.cluster.audit()
                         .agent((move() ? move()->chain : s.cluster.map().shards.front().chain).front())
                         .machine();
  sim.after(1s, restart);
  sim.after(1s, s.faults.crash(target));
  sim.run_for(1s);
  s.await_health();
  s.expect(s.call(s.spawn(target), get_value(set, 0)).value == 3);
}

void lost_shard_fails_its_calls(Simulation& sim) {
  Stage s(sim);
  Process& caller = s.stranger();
  const int32_t set = s.make_set(caller, 0);
  const Stage::Answer answer = s.begin_to_sleep(caller, operate(set, op(0, -1)));
  for (int machine : {s.head(), s.tail()}) sim.after(1s, s.faults.crash(machine));
  s.expect(s.finish(answer).value < 0);
  s.expect(s.call(caller, get(sysv::Kind::Set, 7, 1, kCreate)).value < 0);
  s.cluster.tell_council({machine_of(caller)}, [](council::Participant& council) { council.accept_loss(); });
  s.await([&] { return s.cluster.calm_for(1s); });
  s.expect(s.make_set(caller, 1) != set && s.call(caller, get_value(set, 0)).value == -EINVAL);
}

// The caller's agent sleeps through a cut, so it has lost no ping. Its connection is in back-off all the
// same.
void agent_stalls_through_a_cut(Simulation& sim) {
  Stage s(sim);
  Process& caller = s.stranger();
  const int32_t set = s.make_set(caller, 3);
  const Action heal = s.faults.isolate({machine_of(caller)});
  const Stage::Answer answer = s.begin(caller, get_value(set, 0));
  sim.run_for(20ms);
  const Action resume = s.faults.stall_agent(machine_of(caller));
  sim.run_for(1500ms);
  heal();
  resume();
  sim.run_for(1s);
  s.expect(*answer && (*answer)->value == 3);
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

}  // namespace

std::vector<Scenario> failover_scenarios() {
  return {
      {"retry-gets-the-stored-result", retry_gets_the_stored_result},
      {"creation-race-spans-a-failover", creation_race_spans_a_failover},
      {"sleepers-keep-their-order-across-a-failover", sleepers_keep_their_order_across_a_failover},
      {"undo-applies-once-across-failovers", undo_applies_once_across_failovers},
      {"caller-and-head-confirm-nothing-alone", caller_and_head_confirm_nothing_alone},
      {"minority-holds-both-copies", minority_holds_both_copies},
      {"expelled-node-holds-the-last-copy", expelled_node_holds_the_last_copy},
      {"new-copy-dies-during-repair", new_copy_dies_during_repair},
      {"lost-shard-fails-its-calls", lost_shard_fails_its_calls},
      {"agent-stalls-through-a-cut", agent_stalls_through_a_cut},
      {"cut-pair-relays", cut_pair_relays},
  };
}

}  // namespace keyspan::sim
