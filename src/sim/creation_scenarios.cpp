// Creations: what they cost, and the limit on them through failures.

#include "sim/runs.h"
#include "sim/stage.h"
#include "sysv/address.h"

namespace keyspan::sim {
namespace {

constexpr uint16_t kShards = 8;

// Caller, head, tail, caller: a round trip and a half.
void creation_takes_three_hops(Simulation& sim) {
  constexpr Duration kHop = 5ms;
  Stage s(sim, Blueprint{.machines = 10,
                         .settings = {.object_shards = kShards, .page_shards = 1},
                         .weather = {.delay = kHop, .jitter = 1us}});
  Process& creator = s.spawn(9);
  for (int32_t key = 1; key <= 200; ++key) s.call(creator, get(sysv::Kind::Set, key, 1, 0));  // opens paths
  for (int32_t key = 1; key <= 200; ++key) {
    const Instant began = sim.now();
    const sysv::Result result = s.call(creator, get(sysv::Kind::Set, key, 1, kCreate));
    s.expect(result.value >= 0 && result.created);
    sim.require((sim.now() - began) / kHop <= 3, "a creation took {} hops", (sim.now() - began) / kHop);
  }
}

Blueprint with_limit(uint32_t sets) {
  return {.machines = 10,
          .settings = {.object_shards = kShards, .page_shards = 1, .limits = {.semmni = sets}}};
}

// Returns how many succeeded. Every other one must get ENOSPC.
int race_to_create(Stage& s, int machine, int count, const Action& meanwhile) {
  std::vector<Stage::Answer> answers(count);
  for (Stage::Answer& answer : answers) {
    answer = s.begin(s.spawn(machine), get(sysv::Kind::Set, IPC_PRIVATE, 1, 0600));
    s.sim.run_for(s.sim.random().spread(1us, 300us));
  }
  meanwhile();
  int made = 0;
  for (const Stage::Answer& answer : answers) {
    const int64_t value = s.finish(answer).value;
    s.expect(value >= 0 || value == -ENOSPC);
    made += value >= 0 ? 1 : 0;
  }
  return made;
}

int bystander(Stage& s) { return s.sim.random().pick(s.cluster.except({s.head(), s.tail()})); }

void limit_is_exact_across_a_failover(Simulation& sim) {
  Stage s(sim, with_limit(64));
  const int victim = sim.random().one_of({s.head(), s.tail()});
  s.expect(race_to_create(s, bystander(s), 80, [&] { s.faults.crash(victim); }) == 64);
}

void creations_outlive_the_quota_server(Simulation& sim) {
  Stage s(sim, with_limit(64));
  const int creator = bystander(s);
  for (int machine : {s.head(), s.tail()}) sim.after(1s, s.faults.crash(machine));
  s.await([&] { return s.cluster.map().shards[sysv::kQuotaServerShard].lost; });
  sim.run_for(1s);
  s.expect(race_to_create(s, creator, 80, [] {}) == 64);
}

}  // namespace

std::vector<Scenario> creation_scenarios() {
  return {
      {"creation-takes-three-hops", creation_takes_three_hops},
      {"limit-is-exact-across-a-failover", limit_is_exact_across_a_failover},
      {"creations-outlive-the-census", creations_outlive_the_quota_server},
  };
}

}  // namespace keyspan::sim
