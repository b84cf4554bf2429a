// Without strict saves: what repeating programs wait for once their working sets are known, and what a crash
// then costs.

#include <cstring>

#include "sim/runs.h"
#include "sim/stage.h"

namespace keyspan::sim {
namespace {

using pages::Access;
using pages::kPageSize;
using pages::PageIndex;

constexpr Duration kSegmentHop = 1ms;
constexpr PageIndex kSegmentPages = 4096;
constexpr int kWarmUp = 30;  // rounds
constexpr int kTimedRounds = 40;

// Programs that run by themselves on one segment, across hops of a fixed length.
class SegmentJob : public Stage {
 public:
  explicit SegmentJob(Simulation& sim)
      : Stage(
            sim,
            Blueprint{.machines = 10,
                      .settings = {.pages = {.strict_saves = false}, .object_shards = 16, .page_shards = 16},
                      .weather = {.delay = kSegmentHop, .jitter = 1us}}),
        owner(spawn(0)),
        id_(static_cast<int32_t>(
            call(owner, get(sysv::Kind::Segment, IPC_PRIVATE, kSegmentPages * kPageSize, kCreate)).value)),
        segment_(call(owner, attach(id_)).segment) {}

  Process& join(int machine) {
    Process& process = spawn(machine);
    call(process, attach(id_));
    return process;
  }

  // The process stays, so that its exit saves nothing.
  void start(Process& process, Process::Routine routine) {
    ++running_;
    process.run([this, routine = std::move(routine)](Process& self) { return run_and_stay(self, routine); });
  }
  // For a count of hops, to which a wait for a processor would add.
  void start_timed(Process& process, Process::Routine routine) {
    process.reserve_processor();
    start(process, std::move(routine));
  }
  void await_all() {
    await([&] { return running_ == 0; });
  }

  // Each page has one word for each writer.
  Task write(Process& process, PageIndex first, PageIndex end, int word, int value) {
    for (PageIndex page = first; page < end; ++page) {
      char* bytes = co_await process.touch(segment_, page, Access::Write);
      expect(bytes != nullptr);
      std::memcpy(bytes + word * sizeof(value), &value, sizeof(value));
    }
  }

  // SIGBUS clears `whole`, or fails the run.
  Task read(Process& process, PageIndex first, PageIndex end, int word, int value, bool* whole = nullptr) {
    for (PageIndex page = first; page < end; ++page) {
      const char* bytes = co_await process.touch(segment_, page, Access::Read);
      if (bytes == nullptr && whole != nullptr) {
        *whole = false;
        continue;
      }
      expect(bytes != nullptr && std::memcmp(bytes + word * sizeof(value), &value, sizeof(value)) == 0);
    }
  }

  bool survives(PageIndex first, PageIndex end, int value) {
    bool whole = true;
    start(join(0), [&](Process& self) { return read(self, first, end, 0, value, &whole); });
    await_all();
    return whole;
  }

  // Call it at the start of each round, and after the last.
  void clock(int round) {
    if (round == kWarmUp) began_ = sim.now();
    if (round == kWarmUp + kTimedRounds) took_ = sim.now() - began_;
  }
  void expect_hops(double most, Duration work = {}) {
    await_all();
    const double hops = static_cast<double>((took_ / kTimedRounds - work).count()) / kSegmentHop.count();
    sim.note("a round takes {:.1f} hops", hops);
    sim.require(hops <= most, "a round took {:.1f} hops, not {}", hops, most);
  }

  Process& owner;

 private:
  Task run_and_stay(Process& process, Process::Routine routine) {
    co_await routine(process);
    --running_;
    co_await process.sleep(1h);
  }

  int32_t id_;
  SegmentInfo segment_;
  int running_ = 0;
  Instant began_{};
  Duration took_{};
};

// Its warm-up is short, so that it ends before the queue's head moves to one of the two.
Task hand_over(SegmentJob& s, Process& process, int32_t queue, int side) {
  for (int turn = 10; turn <= kWarmUp + kTimedRounds; ++turn) {
    if (side == 0) s.clock(turn);
    const PageIndex page = PageIndex{1000} * (turn % 2);
    if (turn % 2 == side) {
      co_await s.write(process, page, page + 2, 0, turn);
      co_await process.call(send(queue, 2 - side, ""));
    } else {
      co_await process.call(receive(queue, 1 + side));
      co_await s.read(process, page, page + 2, 0, turn);
    }
  }
}

// The save takes three hops, and the message three or four. The copy comes
// meanwhile, and the next rights nearly.
void write_send_and_read_take_ten_hops(Simulation& sim) {
  SegmentJob s(sim);
  const int32_t queue = s.make_queue(s.owner);
  for (const int side : {0, 1})
    s.start_timed(s.join(8 + side), [&, side](Process& self) { return hand_over(s, self, queue, side); });
  s.expect_hops(10.5);
}

Task update(SegmentJob& s, Process& process, int32_t lock, int rounds, Duration pause) {
  for (int round = 0; round <= rounds; ++round) {
    s.clock(round);
    co_await process.call(operate(lock, op(0, -1, SEM_UNDO)));
    co_await s.write(process, 7, 8, 0, round);
    co_await process.call(operate(lock, op(0, 1, SEM_UNDO)));
    if (pause > 0s) co_await process.sleep(pause);
  }
}

void lock_write_and_unlock_take_six_hops(Simulation& sim) {
  SegmentJob s(sim);
  const int32_t lock = s.make_set(s.owner, 1);
  s.start_timed(s.join(9), [&](Process& self) { return update(s, self, lock, kWarmUp + kTimedRounds, 0s); });
  s.expect_hops(6.5);
}

struct Stencil {
  int ranks = 0;
  PageIndex slab = 0;
  PageIndex halo = 0;
  Duration work{};
  int32_t barrier = 0;
};

// Each slab's last page is the next one's first.
Task step(SegmentJob& s, Process& process, const Stencil& plan, int rank) {
  const PageIndex grid = (plan.ranks + 2) * plan.slab;
  for (int round = 0; round <= kWarmUp + kTimedRounds; ++round) {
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

// Six for the shared page unless the work hides them, three to save the halos, and rank 0's calls.
void stencil_step_waits_for_one_page(Simulation& sim) {
  SegmentJob s(sim);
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
    s.start_timed(s.join(2 + rank % 8), [&, rank](Process& self) { return step(s, self, plan, rank); });
  s.expect_hops(24, plan.work);
}

Task write_columns(SegmentJob& s, Process& process, PageIndex stride, uint64_t& waits) {
  const auto misses = [&] { return s.cluster.agent(9)->node().cache().stats().misses; };
  co_await s.write(process, 0, 400, 0, 1);
  for (PageIndex page = 600; page > 570; --page) {
    co_await process.sleep(10ms);
    co_await s.write(process, page, page + 1, 0, 1);
  }
  const uint64_t before = misses();
  for (PageIndex column = 0; column < stride; ++column) {
    for (PageIndex page = column; page < 400; page += stride) co_await s.write(process, page, page + 1, 0, 1);
  }
  waits = misses() - before;
}

void quiet_matrix_comes_back_in_few_waits(Simulation& sim) {
  SegmentJob s(sim);
  const PageIndex stride = sim.random().between(2, 6);
  uint64_t waits = 0;
  s.start(s.join(9), [&](Process& self) { return write_columns(s, self, stride, waits); });
  s.await_all();
  sim.require(waits < 25, "it waited {} times", waits);
}

Task rewrite(SegmentJob& s, Process& process, int32_t set, PageIndex pages, int rounds, Duration work) {
  for (int round = 1; round <= rounds; ++round) {
    co_await process.sleep(work);
    co_await s.write(process, 0, pages, 0, round);
    co_await process.call(operate(set, op(0, 1)));
  }
}

// No call, and no rest, saves a slab. It is lost loudly, unless its writer has left or another node has read
// it.
void slab_is_saved_only_when_it_is_wanted(Simulation& sim) {
  SegmentJob s(sim);
  const int32_t set = s.make_set(s.owner, 0);
  const Duration work = sim.random().spread(1ms, 500ms);
  Process& writer = s.join(9);
  s.start(writer, [&](Process& self) { return rewrite(s, self, set, 300, 20, work); });
  s.await_all();
  sim.run_for(2s);
  const uint64_t saved = s.cluster.agent(9)->node().cache().stats().pages_saved;
  sim.require(saved == 0, "it saved {} pages", saved);
  const bool leaves = sim.random().percent(40);
  const bool is_read = sim.random().percent(40);
  if (leaves) writer.kill();
  if (is_read) s.expect(s.survives(0, 300, 20));
  sim.run_for(50ms);
  s.faults.crash(9);
  s.expect(s.survives(0, 300, 20) == (leaves || is_read));
}

void call_leaves_other_processes_pages_alone(Simulation& sim) {
  SegmentJob s(sim);
  const int32_t set = s.make_set(s.owner, 0);
  s.start(s.join(9), [&](Process& self) { return s.write(self, 0, 4, 0, 1); });
  s.await_all();
  s.call(s.join(9), operate(set, op(0, 1)));
  s.expect(s.cluster.agent(9)->node().cache().stats().pages_saved == 0);
}

}  // namespace

std::vector<Scenario> working_set_scenarios() {
  return {
      {"write-send-and-read-take-ten-hops", write_send_and_read_take_ten_hops},
      {"lock-write-and-unlock-take-six-hops", lock_write_and_unlock_take_six_hops},
      {"stencil-step-waits-for-one-page", stencil_step_waits_for_one_page},
      {"quiet-matrix-comes-back-in-few-waits", quiet_matrix_comes_back_in_few_waits},
      {"slab-is-saved-only-when-it-is-wanted", slab_is_saved_only_when_it_is_wanted},
      {"call-leaves-other-processes-pages-alone", call_leaves_other_processes_pages_alone},
  };
}

}  // namespace keyspan::sim
