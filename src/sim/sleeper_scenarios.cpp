// Races between blocked calls and the offers that end them.

#include "sim/runs.h"
#include "sim/stage.h"

namespace keyspan::sim {
namespace {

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

// One receiver sleeps before the fault, and one calls during it. Their node can still send.
void unreachable_receivers_take_nothing(Simulation& sim) {
  Stage s(sim);
  Process &early = s.stranger(), &sender = s.stranger();
  const int victim = machine_of(early);
  const int32_t queue = s.make_queue(sender);
  const Stage::Answer first = s.begin_to_sleep(early, receive(queue, 1));
  const Action heal = sim.random().percent(50) ? s.faults.block_connections(victim, false)
                                               : s.faults.cut(s.cluster.except({victim}), {victim}, false);
  const std::string text(7000, 'x');
  for (const int type : {1, 2}) s.call(sender, send(queue, type, text));
  const Stage::Answer second = s.begin(s.spawn(victim), receive(queue, 2, IPC_NOWAIT));
  sim.run_for(1s);
  s.faults.crash(victim);
  heal();
  for (const auto& [type, answer] : {std::pair(1, first), {2, second}}) {
    const bool has_returned = text_of(answer->value_or(sysv::Result())) == text;
    s.expect(s.call(sender, receive(queue, type, IPC_NOWAIT)).value ==
             (has_returned ? -ENOMSG : std::ssize(text)));
  }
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

// The lock goes to a sleeper that has died since its node spoke, a moment ago. That may delay others, but
// only until the expulsion.
void firm_offer_to_a_dead_node_is_taken_back(Simulation& sim) {
  Stage s(sim);
  Process &dead = s.stranger(), &live = s.stranger(), &poster = s.stranger();
  const auto set = static_cast<int32_t>(s.call(poster, get(sysv::Kind::Set, IPC_PRIVATE, 2, kCreate)).value);
  for (Process* each : {&dead, &live}) s.call(*each, get_value(set, 0));  // opens their paths
  s.begin(dead, operate(set, op(0, -1, SEM_UNDO)));
  sim.run_for(10ms);
  const Stage::Answer answer = s.begin(live, operate(set, op(0, -1, SEM_UNDO)));
  sim.run_for(10ms);
  s.faults.crash(machine_of(dead));
  const Instant deadline = sim.now() + s.cluster.map().settings.lease + 500ms;
  s.call(poster, operate(set, op(0, 1)));
  s.expect(s.call(poster, operate(set, op(1, 1))).value == 0 && !s.is_expelled(dead));
  s.expect(s.call(poster, get_value(set, 1)).value == 1 && s.finish(answer).value == 0);
  s.expect(s.is_expelled(dead) && sim.now() < deadline && s.call(poster, get_value(set, 0)).value == 0);
}

// Its turn comes long before its node is suspected.
void lock_passes_a_dead_sleeper(Simulation& sim) {
  Stage s(sim);
  Process &dead = s.stranger(), &holder = s.stranger();
  const auto set = static_cast<int32_t>(s.call(holder, get(sysv::Kind::Set, IPC_PRIVATE, 2, kCreate)).value);
  const int idiom = sim.random().one_of({0, 1, 2});
  const auto change = [&](int by) {
    if (idiom == 0) return operate(set, op(0, by, SEM_UNDO));
    if (idiom == 1) return operate(set, Ops{op(0, by, SEM_UNDO), op(1, by, SEM_UNDO)});
    return operate(set, by < 0 ? Ops{op(0, 0), op(0, 1, SEM_UNDO)} : Ops{op(0, -1, SEM_UNDO)});
  };
  if (idiom != 2) s.call(holder, operate(set, Ops{op(0, 1), op(1, 1)}));
  s.call(holder, change(-1));
  const int place = sim.random().one_of({0, 1, 2, 3, 4});
  std::vector<std::pair<Process*, Stage::Answer>> line;
  for (int i = 0; i < 6; ++i) {
    if (i == place) s.begin_to_sleep(dead, change(-1));
    Process& live = s.spawn(machine_of(holder));
    line.emplace_back(&live, s.begin_to_sleep(live, change(-1)));
  }
  s.faults.crash(machine_of(dead));
  const Instant deadline = sim.now() + 500ms;
  s.call(holder, change(+1));
  for (const auto& [live, answer] : line)
    s.expect(s.finish(answer).value == 0 && s.call(*live, change(+1)).value == 0);
  s.expect(sim.now() < deadline);
  // It never had the lock, so its expulsion must give nothing back.
  sim.run_for(s.cluster.map().settings.lease + 500ms);
  s.expect(s.is_expelled(dead) && s.call(holder, get_value(set, 0)).value == (idiom == 2 ? 0 : 1));
}

// The head shows an offer that its tail never hears of, and dies. The claim must take nothing under the next
// head, where the two sends may come in the other order.
void previewed_offer_dies_with_its_head(Simulation& sim) {
  Stage s(sim);
  Process &receiver = s.stranger(), &one = s.stranger(), &other = s.stranger();
  const int32_t queue = s.make_queue(one);
  const Stage::Answer answer = s.begin_to_sleep(receiver, receive(queue, 0));
  const Action heal = s.faults.cut({s.head()}, {s.tail()}, true);
  const std::array sent{s.begin(one, send(queue, 1, "one")), s.begin(other, send(queue, 1, "other"))};
  sim.run_for(30ms);
  s.expect(!*answer && !*sent[0] && !*sent[1]);
  s.faults.crash(s.head());
  heal();
  const std::set texts{text_of(s.finish(answer)), text_of(s.call(receiver, receive(queue, 0)))};
  s.expect(texts == std::set<std::string>{"one", "other"});
  s.expect(s.finish(sent[0]).value == 0 && s.finish(sent[1]).value == 0);
  s.expect(s.call(receiver, receive(queue, 0, IPC_NOWAIT)).value == -ENOMSG);
}

}  // namespace

std::vector<Scenario> sleeper_scenarios() {
  return {
      {"dead-receiver-swallows-nothing", dead_receiver_swallows_nothing},
      {"unreachable-receivers-take-nothing", unreachable_receivers_take_nothing},
      {"dead-sleeper-takes-no-units", dead_sleeper_takes_no_units},
      {"suspected-sleeper-keeps-its-place", suspected_sleeper_keeps_its_place},
      {"newcomer-cannot-steal-an-offer", newcomer_cannot_steal_an_offer},
      {"removal-awards-open-offers", removal_awards_open_offers},
      {"interrupted-call-happened-or-did-not", interrupted_call_happened_or_did_not},
      {"lock-passes-a-dead-sleeper", lock_passes_a_dead_sleeper},
      {"firm-offer-to-a-dead-node-is-taken-back", firm_offer_to_a_dead_node_is_taken_back},
      {"previewed-offer-dies-with-its-head", previewed_offer_dies_with_its_head},
  };
}

}  // namespace keyspan::sim
