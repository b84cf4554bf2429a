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

constexpr Duration kHop = 1ms;
constexpr PageIndex kPages = 4096;
constexpr int kWarmUp = 30;  // rounds
constexpr int kRounds = 40;

// Programs that run by themselves on one segment, across hops of a fixed length.
class Job : public Stage {
 public:
  explicit Job(Simulation& sim)
      : Stage(
            sim,
            Blueprint{.machines = 10,
                      .settings = {.pages = {.strict_saves = false}, .object_shards = 16, .page_shards = 16},
                      .weather = {.delay = kHop, .jitter = 1us}}),
        owner(spawn(0)),
        id_(static_cast<int32_t>(
            call(owner, get(sysv::Kind::Segment, IPC_PRIVATE, kPages * kPageSize, kCreate)).value)),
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
    if (round == kWarmUp + kRounds) took_ = sim.now() - began_;
  }
  void expect_hops(double most, Duration work = {}) {
    await_all();
    const double hops = static_cast<double>((took_ / kRounds - work).count()) / kHop.count();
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
Task hand_over(Job& s, Process& process, int32_t queue, int side) {
  for (int turn = 10; turn <= kWarmUp + kRounds; ++turn) {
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
  Job s(sim);
  const int32_t queue = s.make_queue(s.owner);
  for (const int side : {0, 1})
    s.start_timed(s.join(8 + side), [&, side](Process& self) { return hand_over(s, self, queue, side); });
  s.expect_hops(10.5);
}

Task update(Job& s, Process& process, int32_t lock, int rounds, Duration pause) {
  for (int round = 0; round <= rounds; ++round) {
    s.clock(round);
    co_await process.call(operate(lock, op(0, -1, SEM_UNDO)));
    co_await s.write(process, 7, 8, 0, round);
    co_await process.call(operate(lock, op(0, 1, SEM_UNDO)));
    if (pause > 0s) co_await process.sleep(pause);
  }
}

void lock_write_and_unlock_take_six_hops(Simulation& sim) {
  Job s(sim);
  const int32_t lock = s.make_set(s.owner, 1);
  s.start_timed(s.join(9), [&](Process& self) { return update(s, self, lock, kWarmUp + kRounds, 0s); });
  s.expect_hops(6.5);
}

// It has always found the lock free, and so asks for the page with it.
void dead_waiter_takes_no_page(Simulation& sim) {
  Job s(sim);
  const int32_t lock = s.make_set(s.owner, 1);
  Process& waiter = s.join(9);
  s.start(waiter, [&](Process& self) { return update(s, self, lock, 10, 5ms); });
  s.await_all();
  s.call(s.owner, operate(lock, op(0, -1, SEM_UNDO)));
  s.begin(waiter, operate(lock, op(0, -1, SEM_UNDO)));
  sim.run_for(sim.random().between(40 * kHop, 200ms));
  s.faults.crash(9);
  s.expect(s.survives(7, 8, 10));
}

Task take_turns(Job& s, Process& process, int32_t queue, int side) {
  for (int turn = side; turn < 20; turn += 2) {
    if (turn > 0) co_await process.call(receive(queue, 1 + side));
    co_await s.write(process, 100, 120, 0, turn);
    co_await process.call(send(queue, 2 - side, ""));
  }
}

// Each message so far has meant the same buffer, but the next may not.
void woken_worker_takes_no_buffer_before_it_touches_one(Simulation& sim) {
  Job s(sim);
  const int32_t queue = s.make_queue(s.owner);
  Process& worker = s.join(8);
  s.start(worker, [&](Process& self) { return take_turns(s, self, queue, 0); });
  s.start(s.join(9), [&](Process& self) { return take_turns(s, self, queue, 1); });
  s.await_all();
  s.call(worker, receive(queue, 1));
  sim.run_for(sim.random().between(0s, 8 * kHop));
  s.faults.crash(8);
  s.expect(s.survives(100, 120, 19));
}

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

// Six for the shared page unless the work hides them, three to save the halos, and rank 0's calls.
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
    s.start_timed(s.join(2 + rank % 8), [&, rank](Process& self) { return step(s, self, plan, rank); });
  s.expect_hops(24, plan.work);
}

Task write_columns(Job& s, Process& process, PageIndex stride, uint64_t& waits) {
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
  Job s(sim);
  const PageIndex stride = sim.random().between(2, 6);
  uint64_t waits = 0;
  s.start(s.join(9), [&](Process& self) { return write_columns(s, self, stride, waits); });
  s.await_all();
  sim.require(waits < 25, "it waited {} times", waits);
}

Task rewrite(Job& s, Process& process, int32_t set, PageIndex pages, int rounds, Duration work) {
  for (int round = 1; round <= rounds; ++round) {
    co_await process.sleep(work);
    co_await s.write(process, 0, pages, 0, round);
    co_await process.call(operate(set, op(0, 1)));
  }
}

void rewritten_record_is_safe_between_writes(Simulation& sim) {
  Job s(sim);
  const int32_t set = s.make_set(s.owner, 0);
  const PageIndex pages = sim.random().between(1, 15);
  const Duration work = sim.random().spread(10us, 50ms);
  s.start(s.join(9), [&](Process& self) { return rewrite(s, self, set, pages, 12, work); });
  s.await_all();
  sim.run_for(sim.random().spread(10us, 100ms));
  s.faults.crash(9);
  s.expect(s.survives(0, pages, 12));
}

void large_result_is_safe_at_its_release(Simulation& sim) {
  Job s(sim);
  const int32_t set = s.make_set(s.owner, 0);
  const int rounds = sim.random().between(1, 2);  // its place may have been cleared first
  s.start(s.join(9), [&](Process& self) { return rewrite(s, self, set, 300, rounds, 5ms); });
  s.await_all();
  s.faults.crash(9);
  s.expect(s.survives(0, 300, rounds));
}

Task sweep_in_bands(Job& s, Process& process, int32_t set, int rounds) {
  for (int turn = 0; turn < 4 * rounds; ++turn) {
    for (PageIndex page = turn % 4; page < 256; page += 4)
      co_await s.write(process, page, page + 1, 0, turn / 4 + 1);
    co_await process.call(operate(set, op(0, 1)));
    co_await process.sleep(1ms);
  }
}

void slab_swept_in_bands_is_saved(Simulation& sim) {
  Job s(sim);
  const int32_t set = s.make_set(s.owner, 0);
  Process& writer = s.join(9);
  s.start(writer, [&](Process& self) { return sweep_in_bands(s, self, set, 40); });
  s.await_all();
  s.faults.crash(9);
  s.expect(s.survives(0, 256, 40));
}

void private_run_is_saved_when_it_is_left_alone(Simulation& sim) {
  Job s(sim);
  const int32_t set = s.make_set(s.owner, 0);
  const Duration work = sim.random().spread(1ms, 500ms);
  Process& writer = s.join(9);
  const auto saved = [&] { return s.cluster.agent(9)->node().cache().stats().pages_saved; };
  s.start(writer, [&](Process& self) { return rewrite(s, self, set, 300, 19, work); });
  s.await_all();
  const uint64_t while_learning = saved();
  s.start(writer, [&](Process& self) { return rewrite(s, self, set, 300, 20, work); });
  s.await_all();
  sim.require(while_learning < 1800 && saved() == while_learning, "it saved {} pages, {} of them at first",
              saved(), while_learning);
  if (sim.random().percent(50)) {
    writer.kill();
    sim.run_for(50ms);
  } else {
    sim.run_for(std::max<Duration>(6 * (work + 50 * kHop), 400ms));
  }
  s.faults.crash(9);
  s.expect(s.survives(0, 300, 20));
}

void call_leaves_other_processes_pages_alone(Simulation& sim) {
  Job s(sim);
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
      {"dead-waiter-takes-no-page", dead_waiter_takes_no_page},
      {"woken-worker-takes-no-buffer-before-it-touches-one",
       woken_worker_takes_no_buffer_before_it_touches_one},
      {"stencil-step-waits-for-one-page", stencil_step_waits_for_one_page},
      {"quiet-matrix-comes-back-in-few-waits", quiet_matrix_comes_back_in_few_waits},
      {"rewritten-record-is-safe-between-writes", rewritten_record_is_safe_between_writes},
      {"large-result-is-safe-at-its-release", large_result_is_safe_at_its_release},
      {"slab-swept-in-bands-is-saved", slab_swept_in_bands_is_saved},
      {"private-run-is-saved-when-it-is-left-alone", private_run_is_saved_when_it_is_left_alone},
      {"call-leaves-other-processes-pages-alone", call_leaves_other_processes_pages_alone},
  };
}

}  // namespace keyspan::sim
