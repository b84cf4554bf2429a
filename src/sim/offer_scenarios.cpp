// Faults that have begun before a message is offered. None may cost that message.

#include "sim/runs.h"
#include "sim/stage.h"

namespace keyspan::sim {
namespace {

Blueprint twelve_machines(Simulation& sim, int copies) {
  return {.machines = 12,
          .voters = 5,
          .settings = {.copies = static_cast<uint8_t>(copies), .object_shards = 1, .page_shards = 1},
          .weather = {.delay = sim.random().spread(20us, 2ms), .jitter = 10us}};
}

// Leaves the queue as it was, with the process's paths open and its node just in touch with the chain.
void exercise(Stage& s, Process& process, int32_t queue) {
  constexpr int64_t kOwnType = 1000;
  for (int i = 0; i < 3; ++i) {
    s.call(process, send(queue, kOwnType, ""));
    s.call(process, receive(queue, kOwnType));
  }
}

// It can still send, so only its own caution keeps a message from going to it. Each receiver has a type and a
// message of its own, and they call until the node has long been suspected.
void deaf_nodes_take_nothing(Stage& s, Process& first, const Group& deaf) {
  constexpr int kReceivers = 400;
  Process& other = s.stranger();
  const int32_t queue = s.make_queue(other);
  for (int type = 1; type <= kReceivers; ++type) s.begin(s.spawn(machine_of(other)), send(queue, type, ""));
  s.sim.run_for(300ms);
  exercise(s, first, queue);
  s.faults.cut(s.cluster.except(deaf), deaf, false);
  s.sim.run_for(5ms);  // until what was on its way has arrived
  for (int type = 1; type <= kReceivers; ++type) {
    s.begin(s.spawn(machine_of(first)), receive(queue, type));
    s.sim.run_for(1ms);
  }
  s.await([&] { return s.is_expelled(first); });
  std::vector<Stage::Answer> answers;
  for (int type = 1; type <= kReceivers; ++type)
    answers.push_back(s.begin(s.spawn(machine_of(other)), receive(queue, type, IPC_NOWAIT)));
  for (const Stage::Answer& answer : answers)
    s.sim.require(s.finish(answer).value == 0, "offers: a deaf node took a message");
}

void deaf_head_takes_nothing(Simulation& sim) {
  Stage s(sim, twelve_machines(sim, sim.random().one_of({2, 2, 3})));
  deaf_nodes_take_nothing(s, s.spawn(s.head()), {s.head()});
}

// The receiver hears the head, as in a rack whose link has failed one way.
void deaf_rack_takes_nothing(Simulation& sim) {
  Stage s(sim, twelve_machines(sim, sim.random().one_of({2, 2, 3})));
  Process& receiver = s.stranger();
  deaf_nodes_take_nothing(s, receiver, {s.head(), machine_of(receiver)});
}

// Nobody has noticed the tail's crash yet, and the receiver's follows before the failover.
void crash_tail_and_then(Stage& s, Process& receiver, Duration pause) {
  Simulation& sim = s.sim;
  Process& other = s.stranger();
  const int32_t queue = s.make_queue(other);
  const bool is_ready = sim.random().percent(50);
  if (is_ready) s.call(other, send(queue, 1, "text"));
  exercise(s, other, queue);
  exercise(s, receiver, queue);
  if (!is_ready) {
    s.begin(receiver, receive(queue, 1));
    sim.run_for(10ms);
  }
  s.faults.crash(s.tail());
  const Stage::Answer last =
      is_ready ? s.begin(receiver, receive(queue, 1)) : s.begin(other, send(queue, 1, "text"));
  sim.run_for(pause);
  s.faults.crash(machine_of(receiver));
  if (!is_ready) s.finish(last);
  sim.require(s.call(other, receive(queue, 1, IPC_NOWAIT)).value == 4,
              "offers: a message was claimed from a broken chain");
}

void dead_tail_lets_nobody_claim(Simulation& sim) {
  Stage s(sim, twelve_machines(sim, sim.random().one_of({2, 3})));
  crash_tail_and_then(s, s.stranger(), sim.random().spread(1ms, 100ms));
}

// With three copies the queue outlives both.
void dead_tail_lets_no_head_claim(Simulation& sim) {
  Stage s(sim, twelve_machines(sim, 3));
  crash_tail_and_then(s, s.spawn(s.head()), sim.random().spread(500us, 2ms));
}

// The head crashes as its call returns, so the tail has its pledge, and perhaps not its claim.
void pledge_outlives_its_head(Simulation& sim) {
  Stage s(sim, Blueprint{.machines = 10,
                         .settings = {.object_shards = 1, .page_shards = 1},
                         .weather = {.delay = 3ms, .jitter = 1us}});
  Process &receiver = s.spawn(s.head()), &other = s.stranger();
  const int32_t queue = s.make_queue(other);
  s.call(other, send(queue, 1, "text"));
  exercise(s, receiver, queue);
  const Stage::Answer answer = s.begin(receiver, receive(queue, 1));
  sim.run_for(4ms);
  s.faults.cut({s.head()}, s.cluster.except({s.head()}), false);
  sim.run_for(3ms);
  s.expect(*answer && text_of(**answer) == "text");
  s.faults.crash(s.head());
  sim.require(s.call(other, receive(queue, 1, IPC_NOWAIT)).value == -ENOMSG,
              "offers: a message arrived twice");
}

}  // namespace

std::vector<Scenario> offer_scenarios() {
  return {
      {"deaf-head-takes-nothing", deaf_head_takes_nothing},
      {"deaf-rack-takes-nothing", deaf_rack_takes_nothing},
      {"dead-tail-lets-nobody-claim", dead_tail_lets_nobody_claim},
      {"dead-tail-lets-no-head-claim", dead_tail_lets_no_head_claim},
      {"pledge-outlives-its-head", pledge_outlives_its_head},
  };
}

}  // namespace keyspan::sim
