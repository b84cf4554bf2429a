// Races between a node's loop and the thread to which it lends its shards.

#include "sim/runs.h"
#include "sim/stage.h"

namespace keyspan::sim {
namespace {

// The processes share one session, whose commands arrive before, during and after each loan.
void steps_keep_their_order_around_loans(Simulation& sim) {
  constexpr int kPosts = 1000;
  Stage s(sim);
  Process& first = s.stranger();
  const int32_t set = s.make_set(first, 0);
  std::vector<Stage::Answer> answers;
  for (int post = 0; post < kPosts; ++post) {
    for (const int machine : {s.head(), s.tail()})
      s.cluster.agent(machine)->lend_shards(sim.random().percent(50) ? std::optional(0ns) : std::nullopt);
    answers.push_back(s.begin(s.spawn(machine_of(first)), operate(set, op(0, 1))));
    sim.run_for(sim.random().between(1us, 60us));
  }
  for (const Stage::Answer& answer : answers) s.expect(s.finish(answer).value == 0);
  s.expect(s.call(first, get_value(set, 0)).value == kPosts);
}

// The head keeps its lease through a loan that outlasts another node's. Its tail must get that node's last
// take before the undo.
void expulsion_follows_a_lent_step(Simulation& sim) {
  Stage s(sim);
  Process &holder = s.stranger(), &other = s.stranger();
  const int32_t set = s.make_set(other, 5);
  s.call(holder, operate(set, op(0, -1, SEM_UNDO)));
  const int head = s.head();
  s.cluster.agent(head)->lend_shards(5s);
  s.begin(holder, operate(set, op(0, -2, SEM_UNDO)));
  sim.run_for(50ms);
  s.cluster.agent(head)->lend_shards(std::nullopt);
  s.faults.crash(machine_of(holder));
  s.await([&] { return s.is_expelled(holder); });
  s.expect(s.call(other, get_value(set, 0)).value == 5 && s.head() == head);
  s.faults.crash(head);
  s.await_health();
  s.expect(s.call(other, get_value(set, 0)).value == 5);
}

}  // namespace

std::vector<Scenario> shard_loop_scenarios() {
  return {
      {"steps-keep-their-order-around-loans", steps_keep_their_order_around_loans},
      {"expulsion-follows-a-lent-step", expulsion_follows_a_lent_step},
  };
}

}  // namespace keyspan::sim
