#include "sim/fleet.h"

namespace keyspan::sim {
namespace {

constexpr Duration kFleetPatience = 60s;

// The last few machines have no path to a quarter of the others, though they reach the council.
void drop_links(Cluster& cluster, int machines) {
  const int count = cluster.blueprint().machines;
  for (int machine = std::max(count - machines, cluster.blueprint().voters); machine < count; ++machine) {
    Group missing;
    for (int other = cluster.blueprint().voters; other < count; ++other) {
      if (cluster.sim().random().percent(25)) missing.push_back(other);
    }
    cluster.fabric().cut({machine}, missing);
    cluster.fabric().cut(missing, {machine});
  }
}

}  // namespace

Blueprint small_machines(const Fleet& fleet) {
  return {
      .machines = fleet.nodes,
      .voters = fleet.nodes < 10 ? 3 : 5,
      .weather = {
          .delay = 750us, .jitter = 400us, .bytes_per_second = 60'000'000, .cold_start = fleet.cold_start}};
}

void start_up(Cluster& cluster, const Fleet& fleet, Meter& meter) {
  for (int machine : cluster.everyone()) cluster.hardware(machine).packet_cost = fleet.packet_cost;
  drop_links(cluster, fleet.patchy);
  // If the council is up first, shards are placed early and move as the others come. If not, a crowd waits
  // for it.
  if (cluster.sim().random().percent(50)) {
    cluster.sim().note("the council starts first");
    for (int voter = 0; voter < cluster.blueprint().voters; ++voter) cluster.start(voter);
    cluster.sim().run_for(2s);
  }
  cluster.boot(fleet.start_spread);
  meter.end_phase("start-up");
  cluster.sim().require(cluster.sim().run_until([&] { return cluster.calm_for(3s); }, kFleetPatience),
                        "recovery: the cluster never came to rest");
  meter.end_phase("settling");
  const Duration rest = fleet.rest.value_or(fleet.cold_start > 0ns ? 31s : 0s);
  if (rest == 0ns) return;
  cluster.sim().run_for(rest);
  meter.end_phase("rest");
}

}  // namespace keyspan::sim
