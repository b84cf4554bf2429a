// Copies of a key space that is in use, and its quota, through failures.

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>

#include <cstring>

#include "base/check.h"
#include "node/space_copy.h"
#include "sim/runs.h"
#include "sim/stage.h"

namespace keyspan::sim {
namespace {

constexpr int kWorkers = 3;
constexpr int kStations = 4;  // each is a page of its own extent, and then a set
constexpr int kTaker = 9;

Blueprint with_many_shards(bool strict_saves = true) {
  return {.machines = 10, .settings = {.pages = {strict_saves}, .object_shards = 8, .page_shards = 8}};
}

using Laps = std::array<uint16_t, kWorkers>;

struct SpaceCourse {
  SegmentInfo segment;
  std::vector<int32_t> sets;
  Laps laps{};  // that each has finished
  bool is_over = false;
};

// Adds one to its own counter in each page and set, in order. So at any instant its counters fall by at most
// one along the course.
Task run_laps(Process& self, Simulation& sim, SpaceCourse& course, int worker) {
  while (!course.is_over) {
    for (int station = 0; station < kStations; ++station) {
      char* page =
          co_await self.touch(course.segment, uint64_t{pages::kExtentPages} * station, pages::Access::Write);
      sim.require(page != nullptr, "a page was lost");
      const uint16_t lap = course.laps[worker] + 1;
      std::memcpy(page + worker * sizeof lap, &lap, sizeof lap);
      const sysv::Request post = operate(course.sets[station], op(worker, 1));
      const sysv::Result result = co_await self.call(post);
      sim.require(result.value == 0, "a semop gave {}", result.value);
    }
    ++course.laps[worker];
  }
}

std::vector<snapshot::Record> take_snapshot(Stage& s, SnapshotId id, const Action& meanwhile) {
  Agent& agent = *s.cluster.agent(kTaker);
  std::optional<node::SpaceCopy> copy;
  std::vector<snapshot::Record> records;
  uint64_t awaited = 1;
  const auto read_all = [&](const absl::StatusOr<node::SpaceCopy::Outcome>& outcome) {
    s.sim.require(outcome.ok(), "{}", outcome.status().ToString());
    for (const node::SpaceCopy::Share& share : outcome->shares) {
      for (uint64_t piece = 0; piece < share.pieces; ++piece, ++awaited) {
        node::SpaceCopy::read(agent.node(), id, share.shard, piece,
                              [&](const node::SpaceCopy::Records& read) {
                                s.expect(read.has_value());
                                std::ranges::copy(*read, std::back_inserter(records));
                                --awaited;
                              });
      }
    }
    --awaited;
  };
  agent.post([&] {
    copy.emplace(agent.node(), s.cluster.hardware(kTaker).clock, id, sysv::Credentials(),
                 node::SpaceCopy::Options(), 60s, read_all);
  });
  s.sim.run_for(s.sim.random().spread(10us, 5ms));
  meanwhile();
  while (awaited > 0) {
    agent.post([&] { copy->tick(); });
    s.sim.run_for(5ms);
  }
  agent.post([&] { copy.reset(); });
  s.await([&] { return !copy; });
  return records;
}

void check_snapshot(Stage& s, const Laps& before, const SpaceCourse& after,
                    const std::vector<snapshot::Record>& records) {
  for (int worker = 0; worker < kWorkers; ++worker) {
    std::array<uint16_t, size_t{2} * kStations> counters{};
    for (const snapshot::Record& record : records) {
      if (const auto* saved = std::get_if<snapshot::Pages>(&record))
        copy_out(saved->bytes.Subcord(worker * sizeof(uint16_t), sizeof(uint16_t)),
                 &counters.at(2 * saved->index));
      if (const auto* set = std::get_if<snapshot::Set>(&record))
        counters.at(2 * (std::ranges::find(after.sets, set->identity.id) - after.sets.begin()) + 1) =
            set->values[worker];
    }
    s.sim.require(std::ranges::is_sorted(counters, std::greater()) &&
                      counters.front() <= counters.back() + 1 && before[worker] <= counters.back() &&
                      counters.front() <= after.laps[worker] + 1,
                  "a snapshot is of no instant: {}", fmt::join(counters, " "));
  }
}

void snapshot_is_one_instant(Simulation& sim) {
  Stage s(sim, with_many_shards(sim.random().one_of({true, false})));
  Process& maker = s.spawn(kTaker);
  SpaceCourse course;
  const auto make = [&](sysv::Kind kind, uint64_t size) {
    return static_cast<int32_t>(s.call(maker, get(kind, IPC_PRIVATE, size, kCreate)).value);
  };
  const int32_t segment = make(sysv::Kind::Segment, kStations << 20);
  for (int station = 0; station < kStations; ++station)
    course.sets.push_back(make(sysv::Kind::Set, kWorkers));
  std::vector<Process*> workers;
  for (int worker = 0; worker < kWorkers; ++worker) {
    Process& process = *workers.emplace_back(&s.spawn(kTaker - 1 - worker));
    course.segment = s.call(process, attach(segment)).segment;
    process.run([&, worker](Process& self) { return run_laps(self, sim, course, worker); });
  }
  const auto stall = [&](int machine) {
    sim.after(sim.random().between(100ms, 1200ms), s.faults.stall_agent(machine));
  };
  const std::array<Action, 5> faults{[] {}, [] {}, [&] { stall(kTaker); }, [&] { stall(kTaker - 1); },
                                     [&] { s.faults.crash(sim.random().one_of({0, 1, 2, 3, 4, 5})); }};
  for (SnapshotId id = 1; const Action& fault : faults) {
    sim.run_for(sim.random().between(1ms, 20ms));
    const Laps before = course.laps;
    const std::vector<snapshot::Record> records = take_snapshot(s, id++, fault);
    check_snapshot(s, before, course, records);
  }
  course.is_over = true;
  s.await([&] { return std::ranges::all_of(workers, &Process::exited); });
}

// Sleepers wake each other in a long chain as the hold comes. Then a holder's machine
// crashes. The shards check after each step that a still space stays the same.
void held_space_stays_still(Simulation& sim) {
  constexpr int kPairs = 40;
  Stage s(sim, with_many_shards());
  const absl::Cleanup stop_checking = [before = std::exchange(checks_every_step, true)] {
    checks_every_step = before;
  };
  Process& maker = s.spawn(kTaker);
  const auto make = [&](sysv::Kind kind) {
    return static_cast<int32_t>(s.call(maker, get(kind, IPC_PRIVATE, 1, kCreate)).value);
  };
  const int32_t queue = make(sysv::Kind::Queue), set = make(sysv::Kind::Set);
  const Bytes text(std::string(8192, 'x'));
  for (int count = 0; count < 2; ++count) s.call(maker, sysv::Send{queue, kPairs + 1, text});
  s.call(s.spawn(kTaker - 1), sysv::Operate{set, {{0, 1, SEM_UNDO}}});
  std::vector<Stage::Answer> answers{s.begin(s.spawn(0), sysv::Operate{set, {{0, 0, 0}, {0, 7, 0}}})};
  for (int type = 1; type <= kPairs; ++type) {
    answers.push_back(s.begin(s.spawn(type % 8), sysv::Send{queue, type, text}));
    answers.push_back(s.begin(s.spawn(type % 7), sysv::Receive{queue, type, 8192}));
  }
  sim.run_for(100ms);
  Agent& agent = *s.cluster.agent(kTaker);
  std::optional<node::SpaceCopy> copy;
  bool is_copied = false;
  s.begin(maker, sysv::Receive{queue, 0, 8192});
  sim.run_for(sim.random().spread(1us, 2ms));
  agent.post([&] {
    copy.emplace(agent.node(), s.cluster.hardware(kTaker).clock, 1, sysv::Credentials(),
                 node::SpaceCopy::Options{.keeps_still = true}, 60s,
                 [&](const auto& outcome) { is_copied = outcome.ok(); });
  });
  s.await([&] { return is_copied; });
  sim.run_for(100ms);
  const auto returned = [&] {
    return std::ranges::count_if(answers, [](const auto& answer) { return answer->has_value(); });
  };
  const auto at_the_copy = returned();
  s.faults.crash(kTaker - 1);
  sim.run_for(6s);
  s.expect(returned() == at_the_copy);
  agent.post([&] { copy.reset(); });
  for (const Stage::Answer& answer : answers) s.expect(s.finish(answer).value >= 0);
}

void lost_page_fails_a_snapshot(Simulation& sim) {
  Stage s(sim);
  Process &writer = s.stranger(), &other = s.stranger();
  s.store(writer, s.share({&writer}), 1);
  s.faults.crash(machine_of(writer));
  Agent& agent = other.programs().agent();
  std::optional<node::SpaceCopy> copy;
  std::optional<absl::Status> status;
  agent.post([&] {
    copy.emplace(agent.node(), s.cluster.hardware(agent.machine()).clock, 1, sysv::Credentials(),
                 node::SpaceCopy::Options(), 60s, [&](const auto& outcome) { status = outcome.status(); });
  });
  s.await([&] { return status.has_value(); });
  s.expect(absl::StrContains(status->message(), "lost pages"));
  s.store(other, s.share({&other}), 1);  // the space goes on
}

void quota_is_exact_across_a_failover(Simulation& sim) {
  Stage s(sim, with_many_shards());
  const int victim = sim.random().one_of({s.head(), s.tail()});
  const Group others = s.cluster.except({victim});
  const sysv::SpaceCall set{
      .verb = sysv::SpaceCall::Verb::Set, .name = "default", .overrides = {{sysv::kMemory, 20 << 20}}};
  s.expect(s.call(s.spawn(others.front()), set).value == 0);
  std::vector<Stage::Answer> answers(30);
  for (Stage::Answer& answer : answers) {
    answer =
        s.begin(s.spawn(sim.random().pick(others)), get(sysv::Kind::Segment, IPC_PRIVATE, 1 << 20, 0600));
    sim.run_for(sim.random().spread(1us, 300us));
  }
  s.faults.crash(victim);
  s.expect(std::ranges::count(answers, -ENOMEM,
                              [&](const Stage::Answer& answer) { return s.finish(answer).value; }) == 10);
}

}  // namespace

std::vector<Scenario> space_scenarios() {
  return {
      {"snapshot-is-one-instant", snapshot_is_one_instant},
      {"held-space-stays-still", held_space_stays_still},
      {"lost-page-fails-a-snapshot", lost_page_fails_a_snapshot},
      {"quota-is-exact-across-a-failover", quota_is_exact_across_a_failover},
  };
}

}  // namespace keyspan::sim
