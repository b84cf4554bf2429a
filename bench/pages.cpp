// Scenarios on one large segment. Rank 0 writes it, and every word that is read is checked.
#include <sys/shm.h>

#include <algorithm>
#include <atomic>
#include <numeric>

#include "bench/check.h"
#include "bench/scenario.h"

namespace keyspan::bench {
namespace {

constexpr size_t kPageWords = 4096 / sizeof(uint64_t);

// The whole team attaches one segment. Word i of version v holds a number drawn from v, plus i.
class Segment {
 public:
  explicit Segment(Run& run) : seed_(run.seed), words_((run.options.megabytes << 20) / sizeof(uint64_t)) {
    id_ = checked(shmget(run.first_key(), words_ * sizeof(uint64_t), IPC_CREAT | 0600), "shmget");
    attach();
    run.team.barrier();
    if (run.leads()) checked(shmctl(id_, IPC_RMID, nullptr), "shmctl IPC_RMID");
  }
  Segment(const Segment&) = delete;
  Segment& operator=(const Segment&) = delete;
  ~Segment() { shmdt(data_); }

  // Another member must stay attached meanwhile.
  void attach_afresh() {
    shmdt(data_);
    attach();
  }

  size_t words() const { return words_; }
  double gigabytes() const { return static_cast<double>(words_ * sizeof(uint64_t)) / 1e9; }

  void write(uint64_t version) { std::iota(data_, data_ + words_, fingerprint(seed_ + version)); }
  void verify(uint64_t version) const { verify(version, 0, words_); }
  void verify(uint64_t version, size_t first, size_t count) const {
    std::atomic_signal_fence(std::memory_order_seq_cst);  // Repeated reads must really be made.
    uint64_t base = fingerprint(seed_ + version);
    uint64_t difference = 0;
    for (size_t i = first; i < first + count; ++i) difference |= data_[i] ^ (base + i);
    expect(difference == 0, "a read returns the latest write");
  }

 private:
  void attach() {
    data_ = static_cast<uint64_t*>(shmat(id_, nullptr, 0));
    checked(reinterpret_cast<intptr_t>(data_), "shmat");
  }

  int id_;
  uint64_t seed_;
  size_t words_;
  uint64_t* data_;
};

// Runs `work` on the members that take part, and returns the seconds that the slowest took.
template <typename Work>
double slowest(Run& run, bool takes_part, Work work) {
  Time start = run.team.start_together();
  if (takes_part) work();
  uint64_t elapsed = takes_part ? (Clock::now() - start).count() : 0;
  return to_seconds(Duration(run.team.total({.maxima = {{"elapsed", elapsed}}}).maxima["elapsed"]));
}

void require_readers(const Run& run) {
  if (run.team.size() < 2) throw std::invalid_argument("this scenario needs --processes 2 or more");
}

}  // namespace

// Give each node one process. The rates are those of the slowest node, with all reading at once.
Figures page_bandwidth(Run& run) {
  constexpr size_t kSlabWords = 64 * kPageWords;
  constexpr size_t kStrideWords = 16 * kSlabWords;
  require_readers(run);
  Segment segment(run);
  Figures figures;
  auto measure = [&](const std::string& name, bool takes_part, auto work) {
    figures[name + "_gb_per_s"] = segment.gigabytes() / slowest(run, takes_part, work);
  };
  measure("first_fill", run.leads(), [&] { segment.write(1); });
  measure("sequential_read", !run.leads(), [&] { segment.verify(1); });
  measure("rewrite", run.leads(), [&] { segment.write(2); });
  measure("strided_read", !run.leads(), [&] {
    for (size_t offset = 0; offset < kStrideWords; offset += kSlabWords) {
      for (size_t first = offset; first < segment.words(); first += kStrideWords)
        segment.verify(2, first, kSlabWords);
    }
  });
  return figures;
}

// Readers touch one page in 64, in random order. They detach after every few, so that neither read-ahead nor
// fetching in bulk hides a miss.
Figures page_miss(Run& run) {
  constexpr size_t kMissesPerAttachment = 10;
  constexpr auto kTimeToSave = std::chrono::seconds(1);
  require_readers(run);
  Segment segment(run);
  if (run.leads()) {
    segment.write(1);
    std::this_thread::sleep_for(kTimeToSave);
  }
  std::vector<size_t> pages(segment.words() / kPageWords);
  std::iota(pages.begin(), pages.end(), 0);
  std::ranges::shuffle(pages, run.random);
  pages.resize(run.leads() ? 0 : pages.size() / 64);
  Histogram misses;
  run.team.start_together();
  for (size_t done = 0; size_t page : pages) {
    if (++done % kMissesPerAttachment == 0) segment.attach_afresh();
    Time began = Clock::now();
    segment.verify(1, page * kPageWords, 1);
    misses.record(Clock::now() - began);
    segment.verify(1, page * kPageWords, kPageWords);
  }
  Figures figures;
  add_latency(figures, "trip", run.team.total({.latencies = {{"miss", misses}}}).latencies["miss"]);
  return figures;
}

Figures touched_pages(Run& run) {
  if (run.team.size() != 1) throw std::invalid_argument("touched needs --processes 1");
  Segment segment(run);
  auto rate = [&](auto sweep) {
    sweep();
    Time start = Clock::now();
    int sweeps = 0;
    for (; sweeps == 0 || Clock::now() < start + run.length() / 2; ++sweeps) sweep();
    return sweeps * segment.gigabytes() / to_seconds(Clock::now() - start);
  };
  uint64_t version = 0;
  Figures figures;
  figures["write_gb_per_s"] = rate([&] { segment.write(++version); });
  figures["read_gb_per_s"] = rate([&] { segment.verify(version); });
  return figures;
}

}  // namespace keyspan::bench
