// What a node may write, and so lose, under the default policy.

#include <malloc.h>

#include "pages/prefetch/footprint.h"
#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

using enum SyncCall::Move;

// Processes on two nodes repeat themselves in every way that a guess could learn from.
class Habits {
 public:
  Habits(const PagePolicy& policy, uint64_t seed) : cluster_(policy, 2, {}, seed) {}

  // Counts the times that a node could write a page with data, and had neither written it since its last
  // release nor been bound to.
  uint64_t count_needless_risks() {
    for (int round = 0; round < 40; ++round) {
      const size_t node = cluster_.below(4) == 0 ? 1 : 0;
      const uint32_t process = 1 + cluster_.below(2);
      const uint64_t place = cluster_.below(3);
      const PageRange run{place * 100 + cluster_.below(2), std::array<uint64_t, 3>{3, 24, 90}[place]};
      const bool locks = cluster_.below(3) == 0;
      if (locks) release(node, process, Take);
      write(node, process, run);
      // Another process may be the one that tells, once it has been told.
      cluster_.nodes[node].memory.make_system_call(process);
      if (locks || cluster_.below(4) != 0) release(node, locks ? process : 1 + cluster_.below(3), Give);
      cluster_.run_for(Duration(cluster_.below(cluster_.below(8) == 0 ? 100'000'000 : 1'000'000)));
      look();
    }
    return needless_;
  }

 private:
  static constexpr PageIndex kPages = 400;

  void write(size_t node, uint32_t process, PageRange run) {
    const PageRange proven = {run.first, cluster_.below(4) == 0 ? run.count / 2 : 0};
    cluster_.nodes[node].memory.bound_to_write = proven;
    for (PageIndex page = proven.first; page < proven.end(); ++page) excused_[node].insert(page);
    const bool reads_first = cluster_.below(2) == 0;
    for (PageIndex page = run.first; page < run.end(); ++page) {
      if (reads_first) cluster_.access(node, segment_, page, Access::Read, process);
      ++*cluster_.access(node, segment_, page, Access::Write, process);
      excused_[node].insert(page);
      with_data_.insert(page);
      if (page % 8 == 0) look();
    }
  }

  void release(size_t node, uint32_t process, SyncCall::Move move) {
    cluster_.call(
        node, {.thread = process, .process = process, .object = 1, .key = 1, .move = move, .releases = true});
    excused_[node].clear();
    look();
  }

  void look() {
    for (const size_t node : {0, 1}) {
      needless_ += std::ranges::count_if(with_data_, [&](PageIndex page) {
        return cluster_.nodes[node].cache.right(segment_, page) == Access::Write &&
               !excused_[node].contains(page);
      });
    }
  }

  TestCluster cluster_;
  SegmentId segment_ = cluster_.add_segment(kPages);
  std::set<PageIndex> with_data_;
  std::array<std::set<PageIndex>, 2> excused_;
  uint64_t needless_ = 0;
};

TEST(StrictSaves, NoHabitPutsDataAtRisk) {
  for (uint64_t seed = 1; seed <= 40; ++seed)
    EXPECT_EQ(Habits({}, seed).count_needless_risks(), 0) << "seed " << seed;
  EXPECT_GT(Habits(kNoStrictSaves, 1).count_needless_risks(), 0) << "the habits must invite guesses";
}

TEST(StrictSaves, ARunThatWasRewrittenIsSavedOnceItIsLeftAlone) {
  TestCluster cluster(1);
  const SegmentId segment = cluster.add_segment(64);
  for (uint64_t pass = 1; pass <= 20; ++pass) {
    for (PageIndex page = 0; page < 64; ++page) cluster.store(0, segment, page, pass);
    cluster.run_for(50ms);
  }
  cluster.run_for(150ms);
  EXPECT_FALSE(cluster.nodes[0].cache.has_unsaved_writes());
}

TEST(StrictSaves, BlankAndProvenRunsStillComeAhead) {
  constexpr PageIndex kPages = 4096;
  TestCluster cluster(1);
  const SegmentId segment = cluster.add_segment(kPages);
  for (uint64_t pass = 1; pass <= 2; ++pass) {
    for (PageIndex page = 0; page < kPages; ++page) cluster.store(0, segment, page, pass);
    cluster.save(0);
    cluster.nodes[0].memory.bound_to_write = {0, kPages};
  }
  EXPECT_LT(cluster.nodes[0].cache.stats().misses, 80);
}

TEST(StrictSaves, AThreadThatLivesOnKeepsNothingOfItsRemovedSegments) {
  constexpr PageIndex kExtents = 64;
  constexpr size_t kSegments = 100;
  TestCluster cluster(1);
  Cache& cache = cluster.nodes[0].cache;
  const auto use_segments = [&] {
    for (size_t i = 0; i < kSegments; ++i) {
      const SegmentId segment = cluster.add_segment(kExtents * kExtentPages);
      for (PageIndex extent = 0; extent < kExtents; ++extent)
        cluster.store(0, segment, extent * kExtentPages, 1);
      cluster.await([&](const auto& done) { cache.release(0, done); });
      cache.on_unmapped(1, segment);
      cache.detach(segment);
      cluster.run_for(1s);
      cluster.await([&](const auto& done) { cache.free_segment(cluster.segments.back(), done); });
    }
    return mallinfo2().uordblks;
  };
  use_segments();
  const size_t before = use_segments();
  EXPECT_LT(use_segments(), before + kSegments * kExtents * sizeof(Footprint::Part) / 2);
}

TEST(StrictSaves, ANodeKeepsNothingOfProcessesThatHaveEnded) {
  constexpr size_t kProcesses = 2000;
  TestCluster cluster(1);
  Cache& cache = cluster.nodes[0].cache;
  const SegmentId segment = cluster.add_segment(kExtentPages);
  uint32_t id = 0;
  const auto run_processes = [&] {
    for (size_t i = 0; i < kProcesses; ++i) {
      ++*cluster.access(0, segment, 0, Access::Write, ++id);
      cluster.nodes[0].memory.end_thread(id);
      // The pager may notice either end first.
      if (id % 2 == 0) cache.forget_thread(id);
      cache.on_unmapped(id, segment);
      if (id % 2 == 1) cache.forget_thread(id);
      cluster.await([&](const auto& done) { cache.release(0, done); });
    }
    cache.discard(segment, 0);  // or the fake memory remembers who mapped it
    cluster.run_for(1s);
    return mallinfo2().uordblks;
  };
  const size_t before = run_processes();
  EXPECT_LT(run_processes(), before + 16 * kProcesses);
}

// Flushing an extent reads the clock, and waiting for one by itself takes memory.
void expect_releases_to_share_their_work(const PagePolicy& policy) {
  constexpr uint32_t kExtents = 500;
  constexpr uint32_t kCallers = 500;
  TestCluster cluster(policy, 2, {.quiet = 10s});
  const SegmentId segment = cluster.add_segment(uint64_t{kExtents} * kExtentPages);
  for (PageIndex extent = 0; extent < kExtents; ++extent) cluster.store(0, segment, extent * kExtentPages, 1);
  Cache& cache = cluster.nodes[0].cache;
  if (!policy.strict_saves) cache.on_unmapped(1, segment);
  uint32_t released = 0;
  const auto release = [&](uint32_t id) {
    const SyncCall call{.thread = id, .process = id, .key = 1, .releases = true};
    const auto done = [&] { released += cache.has_unsaved_writes() ? 0 : 1; };
    if (!policy.strict_saves) return cache.release(0, done);
    EXPECT_EQ(cache.begin_call(call, done), Saving::First);
  };
  release(2);
  const size_t readings = cluster.clock_readings;
  const size_t memory = mallinfo2().uordblks;
  for (uint32_t id = 3; id < 2 + kCallers; ++id) release(id);
  EXPECT_LT(cluster.clock_readings, readings + size_t{10} * kCallers);
  EXPECT_LT(mallinfo2().uordblks, memory + size_t{1000} * kCallers);
  EXPECT_TRUE(cluster.run_until([&] { return released == kCallers; }));
}

TEST(StrictSaves, ReleasesThatComeTogetherShareTheirWork) { expect_releases_to_share_their_work({}); }

TEST(NoStrictSaves, DetachesShareTheWorkOfAWriterThatHasLeft) {
  expect_releases_to_share_their_work(kNoStrictSaves);
}

}  // namespace
}  // namespace keyspan::pages
