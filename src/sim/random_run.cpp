#include "base/check.h"
#include "sim/nemesis.h"
#include "sim/runs.h"

namespace keyspan::sim {
namespace {

Blueprint draw_blueprint(Random& random) {
  Blueprint plan;
  const int first = random.percent(2) ? 1 : random.one_of({3, 3, 4, 4, 5, 5, 6, 7});
  plan.spares = first > 1 ? random.one_of({0, 0, 1, 2}) : 0;
  plan.machines = first + plan.spares;
  plan.voters = first == 1 ? 1 : first >= 5 && random.percent(40) ? 5 : 3;
  plan.domains = first >= 4 && random.percent(20) ? 3 : 0;

  Settings& settings = plan.settings;
  settings.copies = first == 1 ? 1 : first >= 4 && random.percent(25) ? 3 : 2;
  settings.lease = random.one_of({2s, 3s, 3s});
  settings.object_shards = random.one_of({1, 2, 4, 8});
  settings.page_shards = random.one_of({1, 2, 3, 8});

  if (random.percent(30)) plan.cache.capacity = random.between(2, 32) * pages::kPageSize;
  if (random.percent(30)) plan.cache.bytes_in_flight = random.between(1, 32) * pages::kPageSize;
  if (random.percent(30)) plan.cache.hold = random.spread(1us, 5ms);
  settings.pages.strict_saves = random.percent(80);
  plan.cache.lost_wait = random.spread(10ms, 10s);

  plan.weather.delay = random.spread(20us, 3ms);
  plan.weather.jitter = random.spread(5us, 2ms);
  plan.weather.bytes_per_second = random.one_of({20'000'000, 60'000'000, 1'000'000'000});
  plan.weather.datagram_loss = random.one_of({0, 0, 1});
  return plan;
}

}  // namespace

void run_at_random(Simulation& sim) {
  checks_every_step = true;
  Random& random = sim.random();
  const Blueprint plan = draw_blueprint(random);
  const Settings& settings = plan.settings;
  sim.note("{} machines ({} spare), {} voters, {} domains, {} copies, {}+{} shards, lease {} s, {}",
           plan.machines, plan.spares, plan.voters, plan.domains, settings.copies, settings.object_shards,
           settings.page_shards, seconds(settings.lease),
           settings.pages.strict_saves ? "strict" : "not strict");
  sim.set_bad_luck(random.percent(75));
  Cluster cluster(sim, plan);
  for (int machine = 1; machine < plan.machines; machine += 2)
    cluster.hardware(machine).clock.jump_wall(machine * 250ms);
  cluster.boot(random.spread(1ms, 2s));

  Crew crew(cluster);
  crew.tempo().longest_pause = random.spread(100ms, 1s);
  for (int number = random.between(1, 3); number > 0; --number) {
    const int kind = random.below(10);
    crew.add(kind == 0  ? make_key_workload(cluster, crew.tempo(), number)
             : kind < 3 ? make_semaphore_workload(cluster, crew.tempo())
             : kind < 5 ? make_message_workload(cluster, crew.tempo())
             : kind < 6 ? make_handover_workload(cluster, crew.tempo())
             : kind < 7 ? make_watchdog_workload(cluster, crew.tempo())
                        : make_page_workload(cluster, crew.tempo()));
  }
  crew.start();

  Nemesis nemesis(cluster, crew);
  nemesis.rage();
  sim.set_bad_luck(false);
  nemesis.relent();
  crew.finish();
}

}  // namespace keyspan::sim
