// What saves the pages of a lazy segment, and what does not.

#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

struct LazyRelease : testing::Test {
  static constexpr PageIndex kRun = 24;

  void write(size_t node, PageIndex first = 0, uint32_t process = 1) {
    for (PageIndex page = first; page < first + kRun; ++page)
      *cluster.access(node, segment, page, Access::Write, process) = 1;
  }

  Saving release() {
    const Saving saving = cache.begin_call({.thread = 1, .process = 1, .key = 1, .releases = true}, [] {});
    cache.end_call(1, true);
    return saving;
  }

  void leave(uint32_t process) {
    cache.on_unmapped(process, segment);
    cluster.await([&](const auto& done) { cache.release(0, done); });
  }

  // Crashes node 0. No page may read as anything but its last value.
  uint64_t count_survivors(PageIndex first = 0) {
    if (cluster.nodes[0].admitted) cluster.expel(0);
    uint64_t count = 0;
    for (PageIndex page = first; page < first + kRun; ++page) {
      const std::optional<uint64_t> value = cluster.load(1, segment, page);
      EXPECT_EQ(value.value_or(1), 1);
      count += value.has_value();
    }
    return count;
  }

  TestCluster cluster{kNoStrictSaves, 2};
  Cache& cache = cluster.nodes[0].cache;
  SegmentId segment = cluster.add_segment(512);
};

TEST_F(LazyRelease, NeitherSavesNorWaitsAndASlabStaysMapped) {
  write(0);
  const uint64_t faults = cache.stats().faults;
  for (int step = 0; step < 12; ++step) {
    EXPECT_EQ(release(), Saving::None);
    cluster.run_for(step * 100ms);
    write(0);
  }
  EXPECT_EQ(cache.stats().faults, faults);
  EXPECT_EQ(cache.stats().pages_saved, 0);
  EXPECT_EQ(count_survivors(), 0);
}

TEST_F(LazyRelease, DoesNotWaitForPagesThatAreOnTheirWay) {
  write(1);
  write(0);
  cache.on_fork(1);
  EXPECT_EQ(release(), Saving::None);
}

TEST_F(LazyRelease, AnotherNodesReadSavesAPage) {
  write(0);
  for (PageIndex page = 0; page < kRun; ++page) cluster.load(1, segment, page);
  EXPECT_EQ(count_survivors(), kRun);
}

TEST_F(LazyRelease, ADetachSavesItsOwnProcesssPagesFromBeforeAnyCall) {
  write(0);
  release();
  write(0, 300, 2);
  leave(1);
  EXPECT_EQ(count_survivors(), kRun);
  EXPECT_EQ(count_survivors(300), 0);
}

TEST_F(LazyRelease, OfAChildSavesThePagesThatItInherited) {
  write(0);
  cache.on_fork(1);
  leave(2);
  EXPECT_EQ(count_survivors(), kRun);
}

TEST_F(LazyRelease, OfAChildSavesWhatItWroteBeforeItWasKnown) {
  write(0);
  leave(1);
  cache.fault({.segment = segment, .access = Access::Write, .thread = 2, .process = 1, .unidentified = true});
  ASSERT_TRUE(cluster.run_until([&] { return cache.right(segment, 0) == Access::Write; }));
  leave(2);
  EXPECT_EQ(cache.right(segment, 0), Access::Read);
}

TEST_F(LazyRelease, AtAnExitWaitsForPagesThatAreOnTheirWay) {
  write(0);
  cache.save_writes([] {});
  ASSERT_TRUE(cluster.run_until([&] { return cache.right(segment, 0) != Access::Write; }));
  ASSERT_TRUE(cache.has_unsaved_writes());
  release();
  leave(1);
  EXPECT_EQ(count_survivors(), kRun);
}

}  // namespace
}  // namespace keyspan::pages
