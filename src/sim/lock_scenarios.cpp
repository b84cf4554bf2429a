// What short critical sections and spin locks cost in hops, and the order in which their waiters are served.

#include "pages/test_journeys.h"
#include "sim/runs.h"
#include "sim/stage.h"

namespace keyspan::sim {
namespace {

constexpr Duration kHop = 1ms;

// A lock and two counters, across hops of a fixed length.
class Ring : public Stage {
 public:
  explicit Ring(Simulation& sim, int flags = SEM_UNDO)
      : Stage(sim, Blueprint{.machines = 10,
                             .settings = {.object_shards = 1, .page_shards = 1},
                             .weather = {.delay = kHop, .jitter = 1us}}),
        owner(spawn(0)),
        set(make_set(owner, 1)),
        flags_(flags),
        id_(static_cast<int32_t>(
            call(owner, get(sysv::Kind::Segment, IPC_PRIVATE, 2 * pages::kPageSize, kCreate)).value)),
        segment_(call(owner, attach(id_)).segment) {
    store(owner, segment_, 0);
    sim.run_for(300ms);
  }

  Process& join(Process& process) {
    call(process, attach(id_));
    return process;
  }

  const SegmentInfo& segment() const { return segment_; }
  sysv::Request lock() const { return operate(set, op(0, -1, flags_)); }
  sysv::Request unlock() const { return operate(set, op(0, 1, flags_)); }

  // The counter that it finds goes in `drawn`.
  Task pass(Process& process, std::vector<uint64_t>& drawn, bool with_section = true) {
    sysv::Result result;
    if (with_section) {
      result = co_await process.lock(lock(), pages::count_twice(segment_.id));
    } else {
      result = co_await process.call(lock());
    }
    expect(result.value == 0);
    if (result.ran_section) co_return drawn.push_back(process.section_registers().general[0]);
    const Process::Outcome outcome = co_await process.execute(segment_, 0, pages::fetch_and_add(0, 1));
    drawn.push_back(outcome.value().general[0]);
    co_await process.call(unlock());
  }

  // The first `ordinary` passes have no section. The process then stays.
  void start(Process& process, std::vector<uint64_t>& drawn, size_t passes, size_t ordinary = 0) {
    process.run([=, this, &drawn](Process& self) { return repeat(self, drawn, passes, ordinary); });
  }

  Process& owner;
  const int32_t set;

 private:
  Task repeat(Process& process, std::vector<uint64_t>& drawn, size_t passes, size_t ordinary) {
    for (size_t turn = 0; turn < passes; ++turn) co_await pass(process, drawn, turn >= ordinary);
    co_await process.sleep(1h);
  }

  int flags_;
  int32_t id_;
  SegmentInfo segment_;
};

// The crowd begins in a queue for the lock, which must dissolve.
void section_takes_three_hops_in_any_crowd(Simulation& sim) {
  Ring s(sim, sim.random().percent(50) ? SEM_UNDO : 0);
  const size_t crowd = sim.random().one_of({1, 8, 40});
  std::vector<uint64_t> drawn;
  std::vector<Process*> processes(crowd);
  for (size_t i = 0; i < crowd; ++i) processes[i] = &s.join(s.spawn(9 - static_cast<int>(i % 10)));
  for (Process* process : processes) s.start(*process, drawn, 400, 2);
  s.await([&] { return drawn.size() >= 40 * crowd; });
  const Instant began = sim.now();
  s.await([&] { return drawn.size() >= 140 * crowd; });
  const double hops = static_cast<double>((sim.now() - began).count()) / 100 / kHop.count();
  sim.require(hops <= 3.2, "each of {} processes took {:.1f} hops a section", crowd, hops);
}

void sections_that_waited_long_keep_their_order(Simulation& sim) {
  Ring s(sim);
  s.call(s.owner, s.lock());
  std::vector<std::vector<uint64_t>> drawn(6);
  for (int i = 0; i < 6; ++i) {
    s.start(s.join(s.spawn(9 - i)), drawn[i], 1);
    sim.run_for(50ms);
  }
  if (sim.random().percent(50)) {
    s.call(s.owner, s.unlock());
  } else {
    s.owner.kill();
  }
  s.await([&] { return std::ranges::none_of(drawn, &std::vector<uint64_t>::empty); });
  s.expect(std::ranges::is_sorted(drawn));
}

void last_section_gives_the_last_pid(Simulation& sim) {
  Ring s(sim);
  std::vector<uint64_t> drawn;
  const std::array users{&s.join(s.stranger()), &s.join(s.stranger())};
  const Process* last = nullptr;
  for (int left = sim.random().between(3, 8); left > 0; --left) {
    Process& user = *users[sim.random().below(2)];
    bool ran = false;
    user.lock(s.lock(), pages::count_twice(s.segment().id)).then([&](const sysv::Result& result) {
      ran = result.ran_section;
    });
    s.await([&] { return ran; });
    last = &user;
  }
  s.expect(s.call(s.owner, control(sysv::Kind::Set, s.set, GETPID)).value == last->pid());
}

// With no ordinary holder, nobody waits for the lease.
void crash_among_sections_loses_nothing_and_stops_nobody(Simulation& sim) {
  Ring s(sim, 0);
  std::vector<uint64_t> doomed;
  std::vector<uint64_t> drawn;
  Process& victim = s.join(s.stranger());
  s.start(victim, doomed, 10000);
  s.start(s.join(s.stranger()), drawn, 10000);
  sim.run_for(sim.random().between(100ms, 200ms));
  s.faults.crash(machine_of(victim));
  const size_t before = drawn.size();
  sim.run_for(1s);
  s.expect(!doomed.empty() && drawn.size() > before + 300);
  s.expect(s.call(s.owner, s.lock()).value == 0 && s.is_expelled(victim));
}

void section_that_only_reads_sees_an_unsaved_write(Simulation& sim) {
  Ring s(sim);
  Process& reader = s.join(s.stranger());
  pages::Section section = pages::count_twice(s.segment().id);
  section.code.registers.general = {};
  s.store(s.owner, s.segment(), 7);
  bool ran = false;
  reader.lock(s.lock(), section).then([&](const sysv::Result& result) { ran = result.ran_section; });
  s.await([&] { return ran; });
  s.expect(reader.section_registers().general[0] == 7);
}

void idle_section_permit_goes_back(Simulation& sim) {
  Ring s(sim);
  std::vector<uint64_t> drawn;
  Process& victim = s.join(s.stranger());
  s.start(victim, drawn, 3);
  sim.run_for(600ms);
  s.faults.crash(machine_of(victim));
  s.expect(s.call(s.owner, s.lock()).value == 0 && !s.is_expelled(victim));
}

Task spin(Ring& s, Process& process, uint64_t name, std::vector<uint64_t>& holders) {
  for (;;) {
    Process::Outcome outcome =
        co_await process.execute(s.segment(), 0, pages::compare_and_swap(0, 0, name, true));
    if (outcome.value().general[0] != 0) continue;
    holders.push_back(name);
    co_await process.sleep(300us);
    outcome = co_await process.execute(s.segment(), 0, pages::compare_and_swap(0, name, 0, false));
    s.expect(outcome.value().general[0] == name);
    co_await process.sleep(300us);
  }
}

// The holder's release gives the lock to the next in line, so a hand-over is one remote execution.
void parked_spinners_take_turns(Simulation& sim) {
  Ring s(sim);
  constexpr size_t kCrowd = 6;
  constexpr size_t kTurns = 300;
  std::vector<uint64_t> holders;
  for (uint64_t name = 1; name <= kCrowd; ++name)
    s.join(s.spawn(10 - static_cast<int>(name))).run([&, name](Process& self) {
      return spin(s, self, name, holders);
    });
  s.await([&] { return holders.size() >= kTurns; });
  holders.clear();
  const Instant began = sim.now();
  s.await([&] { return holders.size() >= kTurns; });
  const double hops = static_cast<double>((sim.now() - began).count()) / kTurns / kHop.count();
  sim.require(hops <= 4.5, "a hand-over took {:.1f} hops", hops);
  for (uint64_t name = 1; name <= kCrowd; ++name)
    s.expect(static_cast<size_t>(std::ranges::count(holders, name)) >= kTurns / kCrowd * 3 / 4);
}

constexpr pages::PageIndex kRecordPages = 9;

// Its first page has the version that was begun, and its last the one that was finished.
Task rewrite(Process& process, SegmentInfo record) {
  for (char version = 1;; ++version) {
    for (pages::PageIndex page = 0; page < kRecordPages; ++page)
      *co_await process.touch(record, page, pages::Access::Write) = version;
    co_await process.sleep(1ms);
  }
}

Task copy(Process& process, SegmentInfo record, int& good) {
  for (int turn = 0; turn < 200; ++turn) {
    const char finished = *co_await process.touch(record, kRecordPages - 1, pages::Access::Read);
    for (pages::PageIndex page = 0; page < kRecordPages; ++page)
      co_await process.touch(record, page, pages::Access::Read);
    good += *co_await process.touch(record, 0, pages::Access::Read) == finished ? 1 : 0;
    co_await process.sleep(10ms);
  }
}

void three_readers_of_a_record_get_good_copies(Simulation& sim) {
  Stage s(sim, Blueprint{.machines = 10,
                         .settings = {.object_shards = 1, .page_shards = 1},
                         .weather = {.delay = 50us, .jitter = 50us}});
  Process& writer = s.spawn(9);
  const auto id = static_cast<int32_t>(
      s.call(writer, get(sysv::Kind::Segment, IPC_PRIVATE, kRecordPages * pages::kPageSize, kCreate)).value);
  const SegmentInfo record = s.call(writer, attach(id)).segment;
  writer.run([&](Process& self) { return rewrite(self, record); });
  const std::array readers{&s.spawn(8), &s.spawn(7), &s.spawn(6)};
  std::array<int, 3> good{};
  for (size_t i = 0; i < readers.size(); ++i) {
    s.call(*readers[i], attach(id));
    readers[i]->run([&, i](Process& self) { return copy(self, record, good[i]); });
  }
  s.await([&] { return std::ranges::none_of(readers, &Process::alive); });
  sim.require(std::ranges::min(good) >= 145, "a reader had {} good copies of 200", std::ranges::min(good));
}

}  // namespace

std::vector<Scenario> lock_scenarios() {
  return {
      {"section-takes-three-hops-in-any-crowd", section_takes_three_hops_in_any_crowd},
      {"sections-that-waited-long-keep-their-order", sections_that_waited_long_keep_their_order},
      {"last-section-gives-the-last-pid", last_section_gives_the_last_pid},
      {"crash-among-sections-loses-nothing-and-stops-nobody",
       crash_among_sections_loses_nothing_and_stops_nobody},
      {"section-that-only-reads-sees-an-unsaved-write", section_that_only_reads_sees_an_unsaved_write},
      {"idle-section-permit-goes-back", idle_section_permit_goes_back},
      {"three-readers-of-a-record-get-good-copies", three_readers_of_a_record_get_good_copies},
      {"parked-spinners-take-turns", parked_spinners_take_turns},
  };
}

}  // namespace keyspan::sim
