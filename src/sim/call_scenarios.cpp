// Races between calls, sleepers and failover.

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

void dead_receiver_swallows_nothing(Simulation& sim) {
  Stage s(sim);
  Process &dead = s.stranger(), &live = s.stranger(), &sender = s.stranger();
  const int32_t queue = s.make_queue(sender);
  s.begin_to_sleep(dead, receive(queue, 0));
  const Stage::Answer answer = s.begin_to_sleep(live, receive(queue, 0));
  s.faults.crash(machine_of(dead));
  s.call(sender, send(queue, 1, "first"));
  s.call(sender, send(queue, 1, "second"));
  s.expect(text_of(s.finish(answer)) == "first");
  s.expect(text_of(s.call(live, receive(queue, 0))) == "second");
}

void dead_sleeper_takes_no_units(Simulation& sim) {
  Stage s(sim);
  Process &dead = s.stranger(), &live = s.stranger(), &poster = s.stranger();
  const int32_t set = s.make_set(poster, 0);
  s.begin_to_sleep(dead, operate(set, op(0, -1)));
  const Stage::Answer answer = s.begin_to_sleep(live, operate(set, op(0, -1)));
  s.faults.crash(machine_of(dead));
  s.call(poster, operate(set, op(0, 1)));
  s.expect(s.finish(answer).value == 0);
  s.await([&] { return s.is_expelled(dead); });
  s.expect(s.call(poster, get_value(set, 0)).value == 0);
}

void suspected_sleeper_keeps_its_place(Simulation& sim) {
  Stage s(sim);
  Process &first = s.stranger(), &second = s.stranger(), &sender = s.stranger();
  const int32_t queue = s.make_queue(sender);
  const Stage::Answer answer = s.begin_to_sleep(first, receive(queue, 0));
  s.begin_to_sleep(second, receive(queue, 0));
  const Action heal = s.faults.blip(machine_of(first));
  s.await([&] { return s.cluster.map().find(first.programs().agent().id())->suspected; });
  heal();
  s.await([&] { return s.cluster.calm_for(1s); });
  s.call(sender, send(queue, 1, "text"));
  s.expect(text_of(s.finish(answer)) == "text");
}

// The sleeper's node is slow to claim, but not slow enough to be suspected.
void newcomer_cannot_steal_an_offer(Simulation& sim) {
  Stage s(sim);
  Process &sleeper = s.stranger(), &poster = s.stranger();
  const int32_t set = s.make_set(poster, 0);
  const Stage::Answer answer = s.begin_to_sleep(sleeper, operate(set, op(0, -1)));
  sim.after(80ms, s.faults.stall_agent(machine_of(sleeper)));
  s.call(poster, operate(set, op(0, 1)));
  s.expect(s.call(poster, operate(set, op(0, -1, IPC_NOWAIT))).value == -EAGAIN);
  s.expect(s.finish(answer).value == 0);
}

void removal_awards_open_offers(Simulation& sim) {
  Stage s(sim);
  Process &sleeper = s.stranger(), &sender = s.stranger();
  const int32_t queue = s.make_queue(sender);
  const Stage::Answer answer = s.begin_to_sleep(sleeper, receive(queue, 0));
  sim.after(80ms, s.faults.stall_agent(machine_of(sleeper)));
  s.call(sender, send(queue, 1, "text"));
  s.call(sender, control(sysv::Kind::Queue, queue, IPC_RMID));
  s.expect(text_of(s.finish(answer)) == "text");
}

void interrupted_call_happened_or_did_not(Simulation& sim) {
  Stage s(sim);
  Process &sleeper = s.stranger(), &sender = s.stranger();
  const int32_t queue = s.make_queue(sender);
  const Stage::Answer answer = s.begin(sleeper, receive(queue, 0), {100ms, EINTR});
  sim.run_for(100ms - sim.random().spread(10us, 10ms));
  s.call(sender, send(queue, 1, "text"));
  const bool interrupted = s.finish(answer).value == -EINTR;
  s.expect(s.call(sender, receive(queue, 0, IPC_NOWAIT)).value == (interrupted ? 4 : -ENOMSG));
}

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
  s.store(parent, segment, 1);
  s.expect(s.load(other, segment) == 1);
  s.expect(s.call(other, get_value(set, 0)).value == 1);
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

}  // namespace

std::vector<Scenario> call_scenarios() {
  return {
      {"retry-gets-the-stored-result", retry_gets_the_stored_result},
      {"creation-race-spans-a-failover", creation_race_spans_a_failover},
      {"dead-receiver-swallows-nothing", dead_receiver_swallows_nothing},
      {"dead-sleeper-takes-no-units", dead_sleeper_takes_no_units},
      {"suspected-sleeper-keeps-its-place", suspected_sleeper_keeps_its_place},
      {"newcomer-cannot-steal-an-offer", newcomer_cannot_steal_an_offer},
      {"removal-awards-open-offers", removal_awards_open_offers},
      {"interrupted-call-happened-or-did-not", interrupted_call_happened_or_did_not},
      {"undo-precedes-news-of-a-death", undo_precedes_news_of_a_death},
      {"undo-applies-once-across-failovers", undo_applies_once_across_failovers},
      {"caller-and-head-confirm-nothing-alone", caller_and_head_confirm_nothing_alone},
      {"minority-holds-both-copies", minority_holds_both_copies},
      {"expelled-node-holds-the-last-copy", expelled_node_holds_the_last_copy},
      {"new-copy-dies-during-repair", new_copy_dies_during_repair},
      {"lost-shard-fails-its-calls", lost_shard_fails_its_calls},
  };
}

}  // namespace keyspan::sim
