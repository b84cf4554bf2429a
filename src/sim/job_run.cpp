// The steps of a job in which all its processes want one thing at once.

#include <ranges>

#include "sim/calls.h"
#include "sim/faults.h"
#include "sim/fleet.h"
#include "sysv/address.h"

namespace keyspan::sim {
namespace {

using pages::Access;
using sysv::Kind;

constexpr Duration kRoundTrip = 2ms;
constexpr Duration kJobPatience = 600s;
constexpr size_t kMostBytesPerProcess = 300;
constexpr int kSets = 2000;
constexpr int kQueues = 300;
constexpr int kRounds = 50;  // a home takes over half a second to call in aggregators

// Between two idle agents, with the cost of its four packets, a round trip takes kRoundTrip on average.
Blueprint blueprint_for(const Fleet& fleet) {
  Blueprint blueprint = small_machines(fleet);
  Weather& weather = blueprint.weather;
  weather.delay = std::max<Duration>(1us, (kRoundTrip - weather.jitter) / 2 - 2 * fleet.packet_cost);
  weather.keeps_order = true;
  return blueprint;
}

// As an agent does.
sysv::Request attach_and_confirm(int32_t id) { return sysv::Attach{.id = id, .may_fail = true}; }

void print_time(std::string_view what, Duration time) {
  fmt::print("  {}: {:.1f} ms, {:.1f} round trips\n", what, 1000 * seconds(time),
             seconds(time) / seconds(kRoundTrip));
}

class TimedJob {
 public:
  // One process's semops in one round.
  using Barrier = std::vector<Ops> (*)(int rank, int size, int round, int flags);

  TimedJob(Simulation& sim, const Fleet& fleet)
      : sim_(sim), cluster_(sim, blueprint_for(fleet)), meter_(cluster_) {
    start_up(cluster_, fleet, meter_);
  }

  Meter& meter() { return meter_; }
  void idle() { sim_.run_for(24s); }

  void race() {
    const int32_t key = next_key_++;
    int winners = 0;
    print_time("all race for a key", run_all([&](Process& process, int) -> Task {
                 const sysv::Result made = co_await process.call(get(Kind::Set, key, 1, kCreate));
                 sim_.require(made.value >= 0 || made.value == -EEXIST, "job: a creation gave {}",
                              made.value);
                 winners += made.value >= 0 ? 1 : 0;
               }));
    sim_.require(winners == 1, "job: an exclusive creation had {} winners", winners);
  }

  void storm() {
    const int32_t first_key = std::exchange(next_key_, next_key_ + kSets + kQueues);
    std::map<int, int64_t> ids;
    for (const int flags : {IPC_CREAT | 0600, 0600}) {
      const Duration time = run_all([&](Process& process, int) -> Task {
        for (int i = 0; i < kSets + kQueues; ++i) {
          const sysv::Request request =
              get(i < kSets ? Kind::Set : Kind::Queue, first_key + i, i < kSets ? 8 : 0, flags);
          const sysv::Result id = co_await process.call(request);
          sim_.require(id.value >= 0 && ids.try_emplace(i, id.value).first->second == id.value,
                       "job: key {} gave {}", first_key + i, id.value);
        }
      });
      print_time((flags & IPC_CREAT) != 0 ? "all create every key" : "all open every key", time);
    }
  }

  void attach_and_read() {
    const int32_t id = create(Kind::Segment, uint64_t{4} << 30);
    run_one([&](Process& process) { return store(process, id, 'a'); });
    const auto attach_it = [&](Process& process, int) -> Task {
      const sysv::Result attached = co_await process.call(attach_and_confirm(id));
      sim_.require(attached.value >= 0, "job: shmat gave {}", attached.value);
    };
    print_time("all attach", run_all(attach_it));
    print_time("as many more attach and read a page",
               run_all([&](Process& process, int) { return load(process, id, 'a'); }));
  }

  // As libraries do, to learn the segment's size.
  void attach_and_stat() {
    const int32_t id = create(Kind::Segment, uint64_t{4} << 30);
    uint64_t attached = 0;
    print_time("all attach and ask its size", run_all([&](Process& process, int) -> Task {
                 co_await process.sleep(sim_.random().between(0ns, 20ms));
                 co_await process.call(attach_and_confirm(id));
                 const uint64_t least = ++attached;
                 if (least == kProcessesPerNode * cluster_.living().size()) expect_small_home(id, least);
                 const sysv::Result status = co_await process.call(control(Kind::Segment, id, IPC_STAT));
                 sim_.require(status.value == 0 && attachments_of(status) >= least,
                              "job: shm_nattch is too low");
               }));
  }

  void time_barrier(Barrier barrier) {
    for (const int flags : {0, SEM_UNDO}) {
      const int32_t set = create(Kind::Set, 3);
      const int size = kProcessesPerNode * static_cast<int>(cluster_.living().size());
      run_one([&](Process& process) { return perform(process, set, barrier(0, size, -1, 0)); });
      std::vector<int> arrivals(kRounds);
      std::vector<Instant> ends(kRounds + 1, sim_.now());
      run_all([&](Process& process, int rank) -> Task {
        for (int round = 0; round < kRounds; ++round) {
          ++arrivals[round];
          co_await perform(process, set, barrier(rank, size, round, flags));
          sim_.require(arrivals[round] == size, "job: a process passed a barrier early");
          ends[round + 1] = sim_.now();
        }
      });
      print_time(flags == 0 ? "the first round" : "the first round with SEM_UNDO", ends[1] - ends[0]);
      print_time("each of the last ten", (ends[kRounds] - ends[kRounds - 10]) / 10);
      sim_.run_for(2s);
    }
  }

  void crash_reader(bool is_leader) {
    const int32_t id = create(Kind::Segment, 1 << 20);
    run_one([&](Process& process) { return store(process, id, 'a'); });
    run_all([&](Process& process, int) { return load(process, id, 'a'); });
    run_one([&](Process& process) -> Task {
      const sysv::Result attached = co_await process.call(attach_and_confirm(id));
      const Duration calm = sim_.random().between(1s, 2s);
      sim_.after(calm, [&] { faults_.crash(is_leader ? cluster_.leader() : cluster_.living().back()); });
      co_await process.sleep(calm);
      const Instant crashed = sim_.now();
      co_await store(process, attached.segment, 'b');
      print_time("a write to a page that it had read", sim_.now() - crashed);
    });
    run_all([&](Process& process, int) { return load(process, id, 'b'); });
    sim_.run_for(2 * cluster_.map().settings.lease);
    cluster_.await_health(cluster_.living(), kJobPatience);
  }

 private:
  using Program = std::function<Task(Process&, int rank)>;

  // Returns how long they took. They stay alive, so that their ends cost the next step nothing.
  Duration run(int count, const Program& program) {
    const Group machines = cluster_.living();
    const Instant began = sim_.now();
    int finished = 0;
    for (int rank = 0; rank < count; ++rank) {
      Programs* node = cluster_.programs(machines[(machines.size() / 2 + rank) % machines.size()]);
      sim_.require(node != nullptr, "job: a node lost its programs");
      node->spawn().run([&, rank](Process& process) -> Task {
        co_await program(process, rank);
        ++finished;
        co_await process.sleep(24h);
      });
    }
    sim_.require(sim_.run_until([&] { return finished == count; }, kJobPatience), "job: a step never ended");
    return sim_.now() - began;
  }

  Duration run_all(const Program& program) {
    return run(kProcessesPerNode * static_cast<int>(cluster_.living().size()), program);
  }

  Duration run_one(const Process::Routine& routine) {
    return run(1, [&](Process& process, int) { return routine(process); });
  }

  int32_t create(Kind kind, uint64_t size) {
    sysv::Result made;
    run_one([&](Process& process) -> Task {
      made = co_await process.call(get(kind, next_key_++, size, kCreate));
    });
    sim_.require(made.value >= 0, "job: a creation gave {}", made.value);
    return static_cast<int32_t>(made.value);
  }

  // A home that kept something for each pair of a call and a node would need gigabytes for a large job.
  void expect_small_home(int32_t id, size_t processes) {
    const ShardId shard = sysv::shard_of_id(cluster_.map().settings, id);
    const Placement& placement = cluster_.map().shards[shard];
    const int head = cluster_.audit().agent(placement.chain.front()).machine();
    const Machine* home = cluster_.agent(head)->node().shards().copy_of(shard, placement.epoch);
    const size_t each = home != nullptr ? home->snapshot().size() / processes : 0;
    sim_.require(each <= kMostBytesPerProcess, "job: a home keeps {} bytes for each process", each);
  }

  Task perform(Process& process, int32_t set, std::vector<Ops> semops) {
    for (const Ops& ops : semops) {
      const sysv::Result result = co_await process.call(operate(set, ops));
      sim_.require(result.value == 0, "job: a semop gave {}", result.value);
    }
  }

  Task store(Process& process, int32_t id, char value) {
    const sysv::Result attached = co_await process.call(attach_and_confirm(id));
    co_await store(process, attached.segment, value);
  }

  Task store(Process& process, SegmentInfo segment, char value) {
    char* page = co_await process.touch(segment, 0, Access::Write);
    sim_.require(page != nullptr, "job: a page was lost");
    *page = value;
  }

  Task load(Process& process, int32_t id, char expected) {
    const sysv::Result attached = co_await process.call(attach_and_confirm(id));
    const char* page = co_await process.touch(attached.segment, 0, Access::Read);
    sim_.require(page != nullptr && *page == expected, "job: a page was lost or stale");
  }

  Simulation& sim_;
  Cluster cluster_;
  Meter meter_;
  Faults faults_{cluster_};
  int32_t next_key_ = static_cast<int32_t>(sim_.random().between(1, 1 << 30));
};

// Round -1 of a barrier sets its semaphores up.

// Each takes one and waits for zero. Three counters take turns, and rank 0 refills the next.
std::vector<Ops> wait_for_zero(int rank, int size, int round, int flags) {
  std::vector<Ops> semops;
  if (rank == 0) semops.push_back({op((round + 1) % 3, size)});
  if (round >= 0) semops.insert(semops.end(), {{op(round % 3, -1, flags)}, {op(round % 3, 0)}});
  return semops;
}

// Rank 0 counts the others in, and then opens one of two gates for them all.
std::vector<Ops> counter_and_gate(int rank, int size, int round, int flags) {
  if (round < 0) return {};
  if (rank == 0) return {{op(0, 1 - size)}, {op(1 + round % 2, size - 1)}};
  return {{op(0, 1, flags)}, {op(1 + round % 2, -1, flags)}};
}

const std::map<std::string, void (*)(TimedJob&)> kSteps{
    {"idle", [](TimedJob& job) { job.idle(); }},
    {"race", [](TimedJob& job) { job.race(); }},
    {"storm", [](TimedJob& job) { job.storm(); }},
    {"attach", [](TimedJob& job) { job.attach_and_read(); }},
    {"attach-stat", [](TimedJob& job) { job.attach_and_stat(); }},
    {"zero-barrier", [](TimedJob& job) { job.time_barrier(wait_for_zero); }},
    {"gate-barrier", [](TimedJob& job) { job.time_barrier(counter_and_gate); }},
    {"reader-crash", [](TimedJob& job) { job.crash_reader(false); }},
    {"leader-crash", [](TimedJob& job) { job.crash_reader(true); }},
};

}  // namespace

std::vector<std::string> job_steps() {
  const auto names = std::views::keys(kSteps);
  return {names.begin(), names.end()};
}

void run_job(Simulation& sim, const Fleet& fleet, const std::vector<std::string>& steps) {
  TimedJob job(sim, fleet);
  for (const std::string& step : steps) {
    kSteps.at(step)(job);
    job.meter().end_phase(step.c_str());
  }
}

}  // namespace keyspan::sim
