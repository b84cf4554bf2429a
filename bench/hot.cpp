// Every process but one uses the same four pages. Rank 0 stands by, and times work that has nothing to do
// with them: first while the others leave the pages alone, and then while they contend.
#include <sys/sem.h>
#include <sys/shm.h>

#include <algorithm>
#include <atomic>
#include <numeric>

#include "bench/check.h"
#include "bench/hot_patterns.h"

namespace keyspan::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWarmUp = 500ms;  // its stalls are reported apart
constexpr Duration kProbeEvery = 2ms;
constexpr size_t kColdPagesPerProbe = 4;  // so that read-ahead seldom hides a miss

Page* attach(Run& run, key_t key, size_t pages) {
  const int id = checked(shmget(key, pages * sizeof(Page), IPC_CREAT | 0600), "shmget");
  void* base = shmat(id, nullptr, 0);
  checked(reinterpret_cast<intptr_t>(base), "shmat");
  run.team.barrier();
  if (run.leads()) checked(shmctl(id, IPC_RMID, nullptr), "shmctl IPC_RMID");
  return static_cast<Page*>(base);
}

class Bystander {
 public:
  explicit Bystander(Run& run)
      : order_(kColdPagesPerProbe * (2 * (kWarmUp + run.length()) / kProbeEvery + 2)) {
    cold_ = attach(run, run.first_key() + 1, order_.size());
    std::iota(order_.begin(), order_.end(), 0);
    if (run.team.rank() == 1) {
      for (size_t page : order_) cold_[page].words[0] = fingerprint(page);
    }
    if (!run.leads()) shmdt(cold_);
    std::ranges::shuffle(order_, run.random);
  }

  // Uses many semaphore sets, so that the homes are all over the cluster.
  void probe(Time start, Time end, const std::string& phase, Tally& tally) {
    std::vector<int> sets(32);
    for (int& set : sets) set = checked(semget(IPC_PRIVATE, 1, 0600), "semget");
    open_loop(std::max(start, Clock::now()), kProbeEvery, end, end, [&](Time) {
      const size_t page = order_.at(next_++);
      const Time began = Clock::now();
      // A write, since pages that are read at random soon come in bulk, and then nothing misses.
      expect(std::atomic_ref(cold_[page].words[0]).exchange(0) == fingerprint(page), "a cold page is intact");
      const Time read = Clock::now();
      sembuf is_zero{0, 0, 0};
      checked(semop(sets[next_ % sets.size()], &is_zero, 1), "semop");
      if (began < start + kWarmUp) return;  // connections are still being made
      tally.latencies["semop" + phase].record(Clock::now() - read);
      tally.latencies["miss" + phase].record(read - began);
    });
    for (int set : sets) checked(semctl(set, 0, IPC_RMID), "semctl IPC_RMID");
  }

 private:
  std::vector<size_t> order_;
  Page* cold_ = nullptr;
  size_t next_ = 0;
};

void work(const Options& options) {
  const Duration gap = std::chrono::microseconds(options.gap_us);
  if (options.busy) {
    closed_loop(Clock::now() + gap, [](Time) {});
  } else {
    std::this_thread::sleep_for(gap);
  }
}

std::string writes_key(size_t page) { return "page " + std::to_string(page); }

// A stall is the time that one access takes, without the wait for its semaphore.
void contend(Run& run, Pattern& pattern, Time start, Tally& tally) {
  const Time measured = start + kWarmUp;
  Histogram& reads = tally.latencies["read"];
  Histogram& writes = tally.latencies["write"];
  Histogram& warm_up = tally.latencies["warm_up"];
  std::array<uint64_t, kHotPages> written{};
  size_t page = 0;
  for (uint64_t turn = 0; Clock::now() < measured + run.length(); ++turn) {
    if (turn % run.options.stay == 0) page = run.random() % kHotPages;
    const bool is_write = run.random() % pattern.write_odds() == 0;
    pattern.lock(page);
    const Time began = Clock::now();
    is_write ? pattern.write(page) : pattern.read(page);
    const Duration stall = Clock::now() - began;
    pattern.unlock(page);
    (began < measured ? warm_up : is_write ? writes : reads).record(stall);
    written[page] += is_write ? 1 : 0;
    work(run.options);
  }
  for (page = 0; page < kHotPages; ++page) tally.sums[writes_key(page)] = written[page];
  tally.maxima["fewest"] = ~(reads.count() + writes.count());
}

void check_totals(Run& run, Pattern& pattern, Tally& total) {
  std::vector<uint64_t> writes;
  for (size_t page = 0; run.leads() && page < kHotPages; ++page) {
    writes.push_back(total.sums[writes_key(page)]);
    expect(pattern.writes_in(page) == writes.back(), "every write took effect once");
  }
  const uint64_t imbalance = run.team.total({.sums = {{"", pattern.imbalance(writes)}}}).sums[""];
  expect(!run.leads() || imbalance == 0, "no two writers got the same result");
}

Figures report(const Run& run, Tally& total) {
  auto& latencies = total.latencies;
  Figures figures;
  add_latency(figures, "read", latencies["read"]);
  add_latency(figures, "write", latencies["write"]);
  figures["warm_up_max_us"] = latencies["warm_up"].quantile_us(1);
  const auto accesses = static_cast<double>(latencies["read"].count() + latencies["write"].count());
  figures["accesses_per_s"] = accesses / run.options.seconds;
  figures["least_fair_share"] =
      static_cast<double>(~total.maxima["fewest"]) * (run.team.size() - 1) / std::max(accesses, 1.0);
  for (const char* probe : {"miss_usual", "miss_meanwhile", "semop_usual", "semop_meanwhile"})
    figures[std::string(probe) + "_p99_us"] = latencies[probe].quantile_us(0.99);
  return figures;
}

}  // namespace

// Give it one process more than there are nodes.
Figures hot_pages(Run& run) {
  if (run.team.size() < 2) throw std::invalid_argument("this scenario needs --processes 2 or more");
  const int semaphores = checked(semget(run.first_key(), kHotPages, IPC_CREAT | 0600), "semget");
  for (size_t page = 0; run.leads() && page < kHotPages; ++page)
    checked(semctl(semaphores, static_cast<int>(page), SETVAL, 1), "semctl SETVAL");
  const Pages pages{attach(run, run.first_key(), kHotPages * run.options.stride), run.options.stride};
  const std::unique_ptr<Pattern> pattern = make_pattern(run.options.pattern, run, pages, semaphores);
  Bystander bystander(run);
  Tally tally;

  Time start = run.team.start_together();
  if (run.leads()) {
    bystander.probe(start, start + kWarmUp + run.length(), "_usual", tally);
  } else if (run.options.gap_us > 0) {
    closed_loop(start + kWarmUp + run.length(), [&](Time) { work(run.options); });
  }

  start = run.team.start_together();
  if (run.leads()) {
    bystander.probe(start, start + kWarmUp + run.length(), "_meanwhile", tally);
  } else {
    contend(run, *pattern, start, tally);
  }

  Tally total = run.team.total(std::move(tally));
  check_totals(run, *pattern, total);
  if (run.leads()) checked(semctl(semaphores, 0, IPC_RMID), "semctl IPC_RMID");
  return report(run, total);
}

}  // namespace keyspan::bench
