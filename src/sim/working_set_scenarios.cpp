// What repeating programs wait for once their working sets are known, and what a crash then costs.

#include "sim/job.h"
#include "sim/runs.h"

namespace keyspan::sim {
namespace {

using pages::PageIndex;

Task hand_over(Job& s, Process& process, int32_t queue, int side) {
  for (int turn = 0; turn <= kWarmUp + kRounds; ++turn) {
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

// The save takes two hops and brings the reader its copy. The message takes three or four.
void write_send_and_read_take_six_hops(Simulation& sim) {
  Job s(sim);
  const int32_t queue = s.make_queue(s.owner);
  for (const int side : {0, 1})
    s.start(s.join(8 + side), [&, side](Process& self) { return hand_over(s, self, queue, side); });
  s.expect_hops(6.8);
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
  s.start(s.join(9), [&](Process& self) { return update(s, self, lock, kWarmUp + kRounds, 0s); });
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
  sim.run_for(sim.random().between(40 * kJobHop, 200ms));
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
  sim.run_for(sim.random().between(0s, 8 * kJobHop));
  s.faults.crash(8);
  s.expect(s.survives(100, 120, 19));
}

Task fill_buffers(Job& s, Process& process, int32_t queue, PageIndex length, int count, int value) {
  for (PageIndex first = 300; count-- > 0; first += length) {
    co_await s.write(process, first, first + length, 0, value);
    co_await process.call(send(queue, 1, ""));
  }
}

uint64_t misses_of(Job& s, int machine) { return s.cluster.agent(machine)->node().cache().stats().misses; }

// They have changed hands twice, and the first two show how long they are. One that lies across two extents,
// or ends where it was not thought to, costs a wait or two more.
void pool_changes_hands_by_the_buffer(Simulation& sim) {
  Job s(sim);
  const int32_t queue = s.make_queue(s.owner);
  const PageIndex length = sim.random().between(30, 90);
  constexpr int kBuffers = 12;
  for (const int machine : {6, 7, 8, 9}) {
    s.start(s.join(machine),
            [&](Process& self) { return fill_buffers(s, self, queue, length, kBuffers, machine); });
    s.await_all();
  }
  sim.require(misses_of(s, 9) <= 2 * length + PageIndex{4} * kBuffers, "it waited {} times for buffers of {}",
              misses_of(s, 9), length);
}

// It has been writing buffers, and now writes a word at the start of something longer.
void habit_of_buffers_takes_no_other_run(Simulation& sim) {
  Job s(sim);
  const int32_t queue = s.make_queue(s.owner);
  s.start(s.join(8), [&](Process& self) { return s.write(self, 1030, 1130, 0, 8); });
  s.await_all();
  Process& writer = s.join(9);
  s.start(writer, [&](Process& self) { return fill_buffers(s, self, queue, 40, 4, 9); });
  s.await_all();
  sim.run_for(300ms);
  s.start(writer, [&](Process& self) { return s.write(self, 1030, 1031, 0, 9); });
  s.await_all();
  s.faults.crash(9);
  s.expect(s.survives(1031, 1130, 8));
}

void proven_writes_come_at_once_and_take_no_more(Simulation& sim) {
  Job s(sim);
  const PageIndex length = sim.random().between(20, 400);
  s.start(s.join(8), [&](Process& self) { return s.write(self, 0, 900, 0, 8); });
  s.await_all();
  sim.run_for(300ms);
  Process& writer = s.join(9);
  writer.bound_to_write = {{100, length}};
  s.start(writer, [&](Process& self) { return s.write(self, 100, 100 + length, 0, 9); });
  s.await_all();
  sim.require(misses_of(s, 9) <= 4, "it waited {} times", misses_of(s, 9));
  s.faults.crash(9);
  s.expect(s.survives(0, 100, 8) && s.survives(100 + length, 900, 8));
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

struct Tiles {
  int across = 0;
  PageIndex width = 0;  // in quarters of a page
  PageIndex rows = 0;
  Duration row_work{};
  int32_t barrier = 0;
  uint64_t waits = 0;  // of all ranks, after the first rounds
  uint64_t saved = 0;
};
constexpr int kTileWarmUp = 16;
constexpr int kTileRounds = 8;

// Each row is read before it is updated. Its last page is the next tile's first.
Task update_tile(Job& s, Process& process, Tiles& plan, int rank) {
  for (int round = 0; round <= kTileWarmUp + kTileRounds; ++round) {
    if (rank == 0 && (round == kTileWarmUp || round == kTileWarmUp + kTileRounds)) {
      pages::CacheStats sum;
      for (int machine = 2; machine < 2 + plan.across; ++machine) {
        sum.misses += s.cluster.agent(machine)->node().cache().stats().misses;
        sum.pages_saved += s.cluster.agent(machine)->node().cache().stats().pages_saved;
      }
      plan.waits = sum.misses - plan.waits;
      plan.saved = sum.pages_saved - plan.saved;
    }
    for (PageIndex row = 0, done = 0; row < plan.rows; ++row) {
      const PageIndex start = (row * plan.across + rank) * plan.width;
      const PageIndex end = (start + plan.width) / 4 + 1;
      if (round > 0) co_await s.read(process, std::max(start / 4, done), end, rank, round - 1);
      co_await s.write(process, start / 4, end, rank, round);
      done = end;
      co_await process.sleep(plan.row_work);
    }
    if (rank == 0) co_await process.call(operate(plan.barrier, op((round + 1) % 3, plan.across)));
    co_await process.call(operate(plan.barrier, op(round % 3, -1)));
    co_await process.call(operate(plan.barrier, op(round % 3, 0)));
  }
}

// The last tile of a row shares a page with the first of the next, so the nodes form a ring.
void tiles_wait_once_for_many_rows(Simulation& sim) {
  Job s(sim);
  Random& random = sim.random();
  Tiles plan{
      .across = static_cast<int>(random.between(2, 6)),
      .width = static_cast<PageIndex>(random.percent(50) ? random.between(1, 5) : random.between(6, 20)),
      .rows = 128,
      .row_work = random.spread(1us, 100us),
      .barrier = static_cast<int32_t>(s.call(s.owner, get(sysv::Kind::Set, IPC_PRIVATE, 3, kCreate)).value)};
  s.call(s.owner, set_value(plan.barrier, 0, plan.across));
  for (int rank = 0; rank < plan.across; ++rank)
    s.start(s.join(2 + rank), [&, rank](Process& self) { return update_tile(s, self, plan, rank); });
  s.await_all();
  const uint64_t waits = plan.waits / plan.across / kTileRounds;
  const uint64_t saved = plan.saved / plan.across / kTileRounds;
  sim.note("{} tiles {}/4 pages wide, {} us a row: {} waits and {} saves a round", plan.across, plan.width,
           plan.row_work / 1us, waits, saved);
  sim.require(waits <= plan.rows / 8, "a rank waited {} times in a round", waits);
  sim.require(saved <= plan.rows * (plan.width < 8 ? 6 : 5) / 2,
              "a rank saved {} pages in a round, and shares {}", saved, 2 * plan.rows);
}

// Two pages of every five.
Task write_rows(Job& s, Process& process, int32_t set, PageIndex rows, int value) {
  for (PageIndex row = 0; row < rows; ++row) co_await s.write(process, 5 * row, 5 * row + 2, 0, value);
  if (set >= 0) co_await process.call(operate(set, op(0, 1)));
}

void route_takes_no_data_that_it_has_never_written_over(Simulation& sim) {
  Job s(sim);
  const int32_t set = s.make_set(s.owner, 0);
  const auto write = [&](Process& process, int32_t release, PageIndex rows, int value) {
    s.start(process, [&](Process& self) { return write_rows(s, self, release, rows, value); });
    s.await_all();
  };
  Process& first = s.join(9);
  for (int round = sim.random().between(1, 6); round > 0; --round) write(first, set, 100, 1);
  write(s.join(8), set, 100, 2);
  const PageIndex begun = sim.random().between(1, 40);
  write(first, -1, begun, 3);
  sim.run_for(sim.random().between(0s, 20 * kJobHop));
  s.faults.crash(9);
  for (PageIndex row = begun; row < 100; row += 7) s.expect(s.survives(5 * row, 5 * row + 2, 2));
}

void tile_of_results_is_safe_at_its_release(Simulation& sim) {
  Job s(sim);
  const int32_t set = s.make_set(s.owner, 0);
  const int rounds = sim.random().between(1, 2);
  Process& writer = s.join(9);
  for (int round = 1; round <= rounds; ++round) {
    s.start(writer, [&](Process& self) { return write_rows(s, self, set, 100, round); });
    s.await_all();
  }
  s.faults.crash(9);
  for (PageIndex row = 0; row < 100; row += 7) s.expect(s.survives(5 * row, 5 * row + 2, rounds));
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
  Process& writer = s.join(9);
  if (sim.random().percent(50)) {  // its place is cleared first
    s.start(writer, [&](Process& self) { return s.write(self, 0, 300, 0, -1); });
    s.await_all();
    s.call(writer, operate(set, op(0, 1)));
  }
  s.start(writer, [&](Process& self) { return rewrite(s, self, set, 300, 1, 5ms); });
  s.await_all();
  s.faults.crash(9);
  s.expect(s.survives(0, 300, 1));
}

Task sweep_in_bands(Job& s, Process& process, int32_t set, int rounds) {
  for (int turn = 0; turn < 4 * rounds; ++turn) {
    for (PageIndex page = turn % 4; page < 256; page += 4)
      co_await s.write(process, page, page + 1, 0, rounds);
    co_await process.call(operate(set, op(0, 1)));
    co_await process.sleep(1ms);
  }
}

void slab_swept_in_bands_is_private(Simulation& sim) {
  Job s(sim);
  const int32_t set = s.make_set(s.owner, 0);
  Process& writer = s.join(9);
  s.start(writer, [&](Process& self) { return sweep_in_bands(s, self, set, 40); });
  s.await_all();
  const uint64_t saved = s.cluster.agent(9)->node().cache().stats().pages_saved;
  sim.require(saved < 2560, "it saved {} pages, over ten of its forty sweeps", saved);
  sim.run_for(2s);
  s.faults.crash(9);
  s.expect(s.survives(0, 256, 40));
}

void private_run_is_saved_when_it_is_left_alone(Simulation& sim) {
  Job s(sim);
  const int32_t set = s.make_set(s.owner, 0);
  const Duration work = sim.random().spread(1ms, 500ms);
  Process& writer = s.join(9);
  const auto saved = [&] { return s.cluster.agent(9)->node().cache().stats().pages_saved; };
  s.start(writer, [&](Process& self) { return rewrite(s, self, set, 300, 10, work); });
  s.await_all();
  const uint64_t while_learning = saved();
  s.start(writer, [&](Process& self) { return rewrite(s, self, set, 300, 20, work); });
  s.await_all();
  sim.require(while_learning < 1200 && saved() == while_learning, "it saved {} pages, {} of them at first",
              saved(), while_learning);
  if (sim.random().percent(50)) {
    writer.kill();
    sim.run_for(50ms);
  } else {
    sim.run_for(std::max<Duration>(6 * (work + 50 * kJobHop), 400ms));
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
      {"write-send-and-read-take-six-hops", write_send_and_read_take_six_hops},
      {"lock-write-and-unlock-take-six-hops", lock_write_and_unlock_take_six_hops},
      {"dead-waiter-takes-no-page", dead_waiter_takes_no_page},
      {"woken-worker-takes-no-buffer-before-it-touches-one",
       woken_worker_takes_no_buffer_before_it_touches_one},
      {"pool-changes-hands-by-the-buffer", pool_changes_hands_by_the_buffer},
      {"habit-of-buffers-takes-no-other-run", habit_of_buffers_takes_no_other_run},
      {"proven-writes-come-at-once-and-take-no-more", proven_writes_come_at_once_and_take_no_more},
      {"quiet-matrix-comes-back-in-few-waits", quiet_matrix_comes_back_in_few_waits},
      {"tiles-wait-once-for-many-rows", tiles_wait_once_for_many_rows},
      {"route-takes-no-data-that-it-has-never-written-over",
       route_takes_no_data_that_it_has_never_written_over},
      {"tile-of-results-is-safe-at-its-release", tile_of_results_is_safe_at_its_release},
      {"rewritten-record-is-safe-between-writes", rewritten_record_is_safe_between_writes},
      {"large-result-is-safe-at-its-release", large_result_is_safe_at_its_release},
      {"slab-swept-in-bands-is-private", slab_swept_in_bands_is_private},
      {"private-run-is-saved-when-it-is-left-alone", private_run_is_saved_when_it_is_left_alone},
      {"call-leaves-other-processes-pages-alone", call_leaves_other_processes_pages_alone},
  };
}

}  // namespace keyspan::sim
