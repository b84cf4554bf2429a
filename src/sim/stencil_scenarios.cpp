// Slabs and their halos: what a step waits for, what learning that costs, and what a crash leaves.

#include "sim/job.h"
#include "sim/runs.h"

namespace keyspan::sim {
namespace {

using pages::PageIndex;

struct Stencil {
  int ranks = 0;
  PageIndex slab = 0;
  PageIndex halo = 0;
  Duration work{};
  int32_t barrier = 0;
};

// Each slab's last page is the next one's first.
Task step(Job& s, Process& process, const Stencil& plan, int rank) {
  const PageIndex grid = (plan.ranks + 2) * plan.slab;
  for (int round = 0; round <= kWarmUp + kRounds; ++round) {
    if (rank == 0) s.clock(round);
    const PageIndex to = grid * (round % 2) + (rank + 1) * plan.slab;
    const PageIndex from = grid * (1 - round % 2) + (rank + 1) * plan.slab;
    if (rank > 0 && round > 0) co_await s.read(process, from - plan.halo, from + 1, rank - 1, round - 1);
    co_await s.write(process, to, to + plan.slab - plan.halo, rank, round);
    co_await process.sleep(plan.work);
    if (rank + 1 < plan.ranks && round > 0)
      co_await s.read(process, from + plan.slab, from + plan.slab + plan.halo + 1, rank + 1, round - 1);
    co_await s.write(process, to + plan.slab - plan.halo, to + plan.slab + 1, rank, round);
    if (rank == 0) co_await process.call(operate(plan.barrier, op((round + 1) % 3, plan.ranks)));
    co_await process.call(operate(plan.barrier, op(round % 3, -1)));
    co_await process.call(operate(plan.barrier, op(round % 3, 0)));
  }
}

// Two for the shared page unless the work hides them, two to save the halos, and rank 0's calls.
void stencil_step_waits_for_one_page(Simulation& sim) {
  Job s(sim);
  Random& random = sim.random();
  const Stencil plan{
      .ranks = static_cast<int>(random.between(8, 20)),
      .slab = static_cast<PageIndex>(random.between(40, 80)),
      .halo = static_cast<PageIndex>(random.between(1, 10)),
      .work = random.spread(1ms, 100ms),
      .barrier = static_cast<int32_t>(s.call(s.owner, get(sysv::Kind::Set, IPC_PRIVATE, 3, kCreate)).value)};
  s.call(s.owner, set_value(plan.barrier, 0, plan.ranks));
  sim.note("{} ranks, slabs of {}, halos of {}, {} us of work", plan.ranks, plan.slab, plan.halo,
           plan.work / 1us);
  for (int rank = 0; rank < plan.ranks; ++rank)
    s.start(s.join(2 + rank % 8), [&, rank](Process& self) { return step(s, self, plan, rank); });
  s.expect_hops(15, plan.work);
}

// Two grids of layers. A rank reads the four layers on each side of the one that it writes.
struct Wave {
  int ranks = 0;
  int steps = 0;
  PageIndex layer = 0;
  PageIndex layers = 0;  // of each rank
  int32_t barrier = 0;

  static constexpr PageIndex kReach = 4;
  PageIndex grid() const { return (ranks * layers + 2 * kReach) * layer; }
  PageIndex start(int step, PageIndex z) const { return grid() * (step % 2) + z * layer; }
};

Task advance(Job& s, Process& process, const Wave& wave, int rank, std::function<void(int)> on_step) {
  const PageIndex first = Wave::kReach + rank * wave.layers;
  for (int step = 0; step < wave.steps; ++step) {
    if (rank == 0) on_step(step);
    for (PageIndex z = first; z < first + wave.layers; ++z) {
      for (PageIndex page = 0; page < wave.layer; ++page) {
        for (PageIndex near = z - Wave::kReach; step > 1 && near <= z + Wave::kReach; ++near) {
          const bool inside = near >= Wave::kReach && near < Wave::kReach + wave.ranks * wave.layers;
          const PageIndex from = wave.start(step - 1, near) + page;
          co_await s.read(process, from, from + 1, 0, inside ? step : 0);
        }
        const PageIndex to = wave.start(step, z) + page;
        co_await s.write(process, to, to + 1, 0, step + 1);
      }
      co_await process.sleep(200us);
    }
    if (rank == 0) co_await process.call(operate(wave.barrier, op((step + 1) % 3, wave.ranks)));
    co_await process.call(operate(wave.barrier, op(step % 3, -1)));
    co_await process.call(operate(wave.barrier, op(step % 3, 0)));
  }
}

Wave start_wave(Job& s, int steps) {
  Random& random = s.sim.random();
  const Wave wave{4, steps, static_cast<PageIndex>(random.between(2, 16)),
                  static_cast<PageIndex>(random.between(70, 110)),
                  static_cast<int32_t>(s.call(s.owner, get(sysv::Kind::Set, IPC_PRIVATE, 3, kCreate)).value)};
  s.call(s.owner, set_value(wave.barrier, 0, wave.ranks));
  s.sim.note("{} layers of {} pages", wave.layers, wave.layer);
  return wave;
}

// The first two steps fill the grids, which must be saved.
void wave_is_learnt_cheaply(Simulation& sim) {
  Job s(sim, 16384);
  const Wave wave = start_wave(s, 20);
  std::vector<pages::CacheStats> stats;
  const auto on_step = [&](int) { stats.push_back(s.cluster.agent(4)->node().cache().stats()); };
  for (int rank = 0; rank < wave.ranks; ++rank)
    s.start(s.join(3 + rank), [&, rank](Process& self) { return advance(s, self, wave, rank, on_step); });
  s.await_all();
  const auto since_filled = [&](uint64_t pages::CacheStats::* count) {
    return stats.back().*count - stats[2].*count;
  };
  const uint64_t misses = since_filled(&pages::CacheStats::misses);
  const uint64_t fetched = since_filled(&pages::CacheStats::pages_fetched);
  const uint64_t needed = Wave::kReach * wave.layer * 2 * 17;
  sim.require(misses < 100 && fetched < needed * 5 / 4 + 300,
              "in 17 steps it waited {} times, and fetched {} pages for {}", misses, fetched, needed);
}

}  // namespace

std::vector<Scenario> stencil_scenarios() {
  return {
      {"stencil-step-waits-for-one-page", stencil_step_waits_for_one_page},
      {"wave-is-learnt-cheaply", wave_is_learnt_cheaply},
  };
}

}  // namespace keyspan::sim
