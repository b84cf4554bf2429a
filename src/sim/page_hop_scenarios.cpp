// How many hops faults and saves take, and where the heads of page shards go.

#include "pages/layout.h"
#include "sim/runs.h"
#include "sim/stage.h"

namespace keyspan::sim {
namespace {

using pages::kExtentPages;
using pages::PageIndex;

constexpr Duration kPageHop = 3ms;
constexpr int kPageMachines = 10;
constexpr PageIndex kExtents = 128;

// One process on each machine, and a segment with one extent in each page shard.
class PageCourse : public Stage {
 public:
  explicit PageCourse(Simulation& sim)
      : Stage(sim, Blueprint{.machines = kPageMachines,
                             .settings = {.object_shards = 64, .page_shards = kExtents},
                             .weather = {.delay = kPageHop, .jitter = 1us}}) {
    for (int machine = 0; machine < kPageMachines; ++machine)
      processes.emplace_back(&spawn(machine))->reserve_processor();
    const uint64_t size = kExtents * kExtentPages * pages::kPageSize;
    const sysv::Result made = call(*processes[0], get(sysv::Kind::Segment, IPC_PRIVATE, size, kCreate));
    for (Process* each : processes) segment_ = call(*each, attach(static_cast<int32_t>(made.value))).segment;
  }

  const Placement& placement(PageIndex page) const {
    const ClusterMap& map = cluster.map();
    return map.shards[pages::shard_of(map.settings, pages::ExtentId::of(segment_.id, page))];
  }
  bool heads(const Process& process, PageIndex page) const {
    return placement(page).chain.front() == process.programs().agent().id();
  }

  // The first of an extent whose chain has none of their nodes.
  PageIndex page_away_from(const std::vector<Process*>& users) const {
    PageIndex page = 0;
    const auto holds = [&](const Process* user) {
      return std::ranges::count(placement(page).chain, user->programs().agent().id()) > 0;
    };
    while (std::ranges::any_of(users, holds)) page += kExtentPages;
    return page;
  }

  Process& outside_the_chain_of(PageIndex page) const {
    return **std::ranges::find_if(processes, [&](const Process* each) {
      return std::ranges::count(placement(page).chain, each->programs().agent().id()) == 0;
    });
  }

  // These three return the hops taken. Each page counts its writes, and every access checks the count.
  int64_t write(Process& process, PageIndex page) { return touch(process, page, pages::Access::Write); }
  int64_t read(Process& process, PageIndex page) { return touch(process, page, pages::Access::Read); }
  int64_t change(Process& process, int32_t set, int by) {
    return hops_of(process.call(operate(set, op(0, by, SEM_UNDO)), {}),
                   [&](const sysv::Result& result) { expect(result.value == 0); });
  }

  int64_t write_under_lock(Process& process, int32_t lock, PageIndex page) {
    int64_t hops = change(process, lock, -1);
    hops += write(process, page);
    return hops + change(process, lock, 1);
  }

  // All begin at once. Returns the hops until the last has written.
  int64_t write_in_line(const std::vector<Process*>& writers, PageIndex page) {
    const Instant began = sim.now();
    size_t written = 0;
    for (Process* writer : writers) {
      writer->touch(segment_, page, pages::Access::Write).then([&](char* bytes) {
        count_write(bytes, page);
        ++written;
      });
    }
    await([&] { return written == writers.size(); });
    return (sim.now() - began) / kPageHop;
  }

  // Writes a slab that its code proves, at 10 pages a millisecond. Gives the longest wait after its first
  // page.
  Task sweep(Process& process, pages::PageRange slab, std::optional<Duration>& waited) {
    Duration longest{};
    for (PageIndex page = slab.first; page < slab.end(); ++page) {
      process.set_bound_writes({{page, slab.end() - page}});
      const Instant began = sim.now();
      char* bytes = co_await process.touch(segment_, page, pages::Access::Write);
      count_write(bytes, page);
      if (page > slab.first) longest = std::max(longest, sim.now() - began);
      co_await process.sleep(100us);
    }
    process.set_bound_writes({});
    waited = longest;
  }

  void repeat_for(Duration time, const Action& step) {
    for (const Instant end = sim.now() + time; sim.now() < end;) step();
  }

  std::vector<Placement> page_placements() const {
    return {cluster.map().shards.end() - kExtents, cluster.map().shards.end()};
  }
  std::multiset<Chain> page_chains() const {
    std::multiset<Chain> all;
    for (const Placement& each : page_placements()) all.insert(each.move ? each.move->chain : each.chain);
    return all;
  }

  std::vector<Process*> processes;

 private:
  template <class Result, class Check>
  int64_t hops_of(Pending<Result> pending, Check check) {
    const Instant began = sim.now();
    std::optional<int64_t> hops;
    std::move(pending).then([&](const Result& result) {
      check(result);
      hops = (sim.now() - began) / kPageHop;
    });
    await([&] { return hops.has_value(); });
    return *hops;
  }

  int64_t touch(Process& process, PageIndex page, pages::Access access) {
    return hops_of(process.touch(segment_, page, access), [&](char* bytes) {
      access == pages::Access::Write ? count_write(bytes, page) : check_count(bytes, page);
    });
  }

  void check_count(const char* bytes, PageIndex page) { expect(bytes != nullptr && *bytes == writes_[page]); }
  void count_write(char* bytes, PageIndex page) {
    check_count(bytes, page);
    *bytes = writes_[page] = static_cast<char>(*bytes % 100 + 1);
  }

  SegmentInfo segment_;
  std::map<PageIndex, char> writes_;
};

void lock_write_unlock_takes_four_round_trips(Simulation& sim) {
  PageCourse s(sim);
  Process& writer = *s.processes.back();
  const PageIndex page = s.page_away_from({&writer});
  const int32_t lock = s.make_set(*s.processes.front(), 1);
  const std::multiset<Chain> chains = s.page_chains();
  s.repeat_for(2s, [&] { s.write_under_lock(writer, lock, page); });
  for (int i = 0; i < 10; ++i) {
    const std::array hops{s.change(writer, lock, -1), s.write(writer, page), s.change(writer, lock, 1)};
    sim.require(hops[0] <= 2 && hops[1] <= 2 && hops[2] <= 4, "they took {}, {} and {} hops", hops[0],
                hops[1], hops[2]);
  }
  s.expect(s.heads(writer, page) && s.page_chains() == chains);
}

// A turn takes three hops. Asking the next node whether it lives adds none.
void line_for_a_page_costs_no_hop(Simulation& sim) {
  PageCourse s(sim);
  s.write_in_line(s.processes, 0);  // makes the connections
  sim.run_for(1s);
  const int64_t hops = s.write_in_line(s.processes, 0);
  sim.require(hops <= 3 * kPageMachines + 2, "the line took {} hops", hops);
}

// To the head, which is the writer, to the tail, and back.
void unsaved_page_comes_in_three_hops(Simulation& sim) {
  PageCourse s(sim);
  Process& writer = *s.processes.back();
  const PageIndex page = s.page_away_from({&writer});
  const int32_t lock = s.make_set(writer, 1);
  const auto expect_hops = [&](int64_t wanted, int64_t (PageCourse::*fetch)(Process&, PageIndex),
                               PageIndex first) {
    int64_t hops = 0;
    for (PageIndex each = first; each < first + 20; each += 10) {  // the first opens paths
      s.write(writer, each);
      sim.run_for(10ms);
      hops = (s.*fetch)(s.outside_the_chain_of(page), each);
    }
    sim.require(hops == wanted, "it took {} hops, not {}", hops, wanted);
  };
  expect_hops(5, &PageCourse::read, page + 50);
  s.repeat_for(2s, [&] { s.write_under_lock(writer, lock, page); });
  expect_hops(3, &PageCourse::read, page + 120);
  expect_hops(3, &PageCourse::write, page + 200);
}

constexpr int kSweeps = 4;

Task sweep_every_second(PageCourse& s, Process& process, pages::PageRange slab, Instant start, int32_t set,
                        std::optional<Duration>& last_wait) {
  for (int step = 1; step <= kSweeps; ++step) {
    co_await process.sleep(start + step * 1s - s.sim.now());
    std::optional<Duration> waited;
    co_await s.sweep(process, slab, step == kSweeps ? last_wait : waited);
    co_await process.call(operate(set, op(0, 1)));
  }
}

// Two slabs share a page. It is the last of the rank that starts a little sooner, and the first of the other.
void slab_edge_costs_no_wait(Simulation& sim) {
  PageCourse s(sim);
  const int32_t set = s.make_set(*s.processes[0], 0);
  const auto size = static_cast<PageIndex>(sim.random().one_of({600, 700, 1100}));
  const Duration lag = sim.random().between(1ms, 6ms);
  std::array<std::optional<Duration>, 2> waited;
  for (const int rank : {0, 1}) {
    s.processes[8 + rank]->run([&, rank, start = sim.now() + rank * lag](Process& self) {
      return sweep_every_second(s, self, {rank * size, size + 1}, start, set, waited[rank]);
    });
  }
  s.await([&] { return waited[0] && waited[1]; });
  sim.require(*waited[0] + *waited[1] < kPageHop, "they waited {} and {} hops", *waited[0] / kPageHop,
              *waited[1] / kPageHop);
}

void move_stalls_one_write_briefly(Simulation& sim) {
  PageCourse s(sim);
  Process& writer = *s.processes.back();
  const PageIndex page = s.page_away_from({&writer});
  const int32_t lock = s.make_set(writer, 1);
  s.write_under_lock(writer, lock, page);
  std::vector<int64_t> hops;
  s.repeat_for(2s, [&] { hops.push_back(s.write_under_lock(writer, lock, page)); });
  std::ranges::sort(hops, std::greater());
  sim.require(s.heads(writer, page) && hops[0] <= 26 && hops[2] <= 10, "steps took {}, {} and {} hops",
              hops[0], hops[1], hops[2]);
}

void equal_writers_move_a_head_once(Simulation& sim) {
  PageCourse s(sim);
  const std::vector<Process*> writers{s.processes[8], s.processes[9]};
  const PageIndex page = s.page_away_from(writers);
  const int32_t lock = s.make_set(*writers[0], 1);
  const Epoch epoch = s.placement(page).epoch;
  s.repeat_for(25s, [&] {
    for (Process* writer : writers) s.write_under_lock(*writer, lock, page + machine_of(*writer));
  });
  s.expect(s.placement(page).epoch == epoch + 1);
}

void crowd_of_writers_moves_nothing(Simulation& sim) {
  PageCourse s(sim);
  const int32_t lock = s.make_set(*s.processes[0], 1);
  const std::vector<Placement> before = s.page_placements();
  s.repeat_for(15s, [&] {
    const int machine = sim.random().one_of({5, 6, 7, 8, 9});
    s.write_under_lock(*s.processes[machine], lock, machine);
  });
  s.expect(s.page_placements() == before);
}

void first_fill_moves_nothing(Simulation& sim) {
  PageCourse s(sim);
  Process& writer = *s.processes.back();
  const int32_t set = s.make_set(writer, 0);
  const std::vector<Placement> before = s.page_placements();
  for (PageIndex page = 0; page < PageIndex{3} * kExtentPages; ++page) {
    s.write(writer, page);
    if (page % 64 == 63) s.change(writer, set, 1);
  }
  sim.run_for(1s);
  s.expect(s.page_placements() == before);
}

// It would gain nothing by giving up one of its shards for another.
void writer_of_every_shard_moves_nothing(Simulation& sim) {
  PageCourse s(sim);
  Process& writer = *s.processes.back();
  const int32_t set = s.make_set(writer, 0);
  const std::vector<Placement> before = s.page_placements();
  for (PageIndex step = 0; step < 40 * kExtents; ++step) {
    s.write(writer, step % kExtents * kExtentPages);
    if (step % 8 == 7) s.change(writer, set, 1);
  }
  s.expect(s.page_placements() == before);
}

// Whoever crashes, and wherever the move has got to.
void crash_during_a_move_loses_no_released_page(Simulation& sim) {
  PageCourse s(sim);
  Process& writer = *s.processes.back();
  const PageIndex page = s.page_away_from({&writer});
  const int32_t set = s.make_set(writer, 0);
  const Chain old_chain = s.placement(page).chain;
  PageIndex written = 0;
  for (; !s.placement(page).move && !s.heads(writer, page); ++written) {
    s.write(writer, page + written % 3 * 50);
    s.change(writer, set, 1);
  }
  const Placement now = s.placement(page);
  const Chain& new_chain = now.move ? now.move->chain : now.chain;
  const NodeId victim = sim.random().one_of({old_chain[0], old_chain[1], new_chain[0], new_chain[1]});
  const int machine = s.cluster.audit().agent(victim).machine();
  sim.run_for(sim.random().between(0ms, 20ms));
  s.faults.crash(machine);
  for (PageIndex i = 0; i < 3; ++i) s.read(*s.processes[machine == 5 ? 6 : 5], page + i * 50);
}

}  // namespace

std::vector<Scenario> page_hop_scenarios() {
  return {
      {"lock-write-unlock-takes-four-round-trips", lock_write_unlock_takes_four_round_trips},
      {"unsaved-page-comes-in-three-hops", unsaved_page_comes_in_three_hops},
      {"line-for-a-page-costs-no-hop", line_for_a_page_costs_no_hop},
      {"slab-edge-costs-no-wait", slab_edge_costs_no_wait},
      {"move-stalls-one-write-briefly", move_stalls_one_write_briefly},
      {"equal-writers-move-a-head-once", equal_writers_move_a_head_once},
      {"crowd-of-writers-moves-nothing", crowd_of_writers_moves_nothing},
      {"first-fill-moves-nothing", first_fill_moves_nothing},
      {"writer-of-every-shard-moves-nothing", writer_of_every_shard_moves_nothing},
      {"crash-during-a-move-loses-no-released-page", crash_during_a_move_loses_no_released_page},
  };
}

}  // namespace keyspan::sim
