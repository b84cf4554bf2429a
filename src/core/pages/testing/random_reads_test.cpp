// What reading at random fetches, on simulated time.

#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

constexpr uint64_t kPages = 96 * uint64_t{kExtentPages};

struct ReadingAtRandom : testing::Test {
  explicit ReadingAtRandom(const CacheOptions& options = {}) : cluster(3, options) {
    for (PageIndex page = 0; page < kPages; ++page) cluster.store(0, segment, page, page + 1);
    cluster.save(0);
  }

  void read(size_t node, uint64_t count, PageRange among = {0, kPages}) {
    for (uint64_t i = 0; i < count; ++i) {
      const PageIndex page = among.first + cluster.below(among.count);
      ASSERT_EQ(cluster.load(node, segment, page), page + 1);
    }
    cluster.run_for(10ms);
  }
  const CacheStats& stats(size_t node) { return cluster.nodes[node].cache.stats(); }

  TestCluster cluster;
  SegmentId segment = cluster.add_segment(kPages);
};

struct ReadingAtRandomInASmallCache : ReadingAtRandom {
  ReadingAtRandomInASmallCache() : ReadingAtRandom({.capacity = kPages / 4 * kPageSize}) {}
};

TEST_F(ReadingAtRandom, ManyReadsBringEverythingAndTheNextProcessFaultsSeldom) {
  read(1, 20'000);
  EXPECT_LT(stats(1).misses, 300);
  EXPECT_EQ(stats(1).pages_fetched, kPages);

  const CacheStats before = stats(1);
  for (int i = 0; i < 20'000; ++i) cluster.access(1, segment, cluster.below(kPages), Access::Read, 2);
  EXPECT_EQ(stats(1).misses, before.misses);
  EXPECT_LE(stats(1).faults - before.faults, kPages / kExtentPages / 3);
}

TEST_F(ReadingAtRandom, AFewReadsBringLittleMoreThanTheirPages) {
  read(1, 30);
  EXPECT_LT(stats(1).pages_fetched, 60);
}

TEST_F(ReadingAtRandom, OnlyThePartThatIsReadComes) {
  const PageRange part{20 * uint64_t{kExtentPages}, 10 * uint64_t{kExtentPages}};
  read(1, 2000, part);
  EXPECT_LT(stats(1).misses, 60);
  EXPECT_LT(stats(1).pages_fetched, 2 * part.count);
}

TEST_F(ReadingAtRandom, AWriterKeepsItsPages) {
  const PageRange written{30 * uint64_t{kExtentPages} + 100, 50};
  for (PageIndex page = written.first; page < written.end(); ++page) cluster.store(0, segment, page, 0);
  for (int i = 0; i < 100; ++i) {
    const PageIndex page = (i % 2 == 0 ? 28 : 31) * uint64_t{kExtentPages} + cluster.below(kExtentPages);
    ASSERT_EQ(cluster.load(1, segment, page), page + 1);
  }
  ASSERT_EQ(cluster.nodes[1].cache.right(segment, written.first - 50), Access::Read);
  EXPECT_EQ(cluster.nodes[0].cache.right(segment, written.first), Access::Write);
  EXPECT_EQ(stats(0).pages_recalled, 0);
}

TEST_F(ReadingAtRandom, UpdatesAreNotReads) {
  for (int i = 0; i < 400; ++i) {
    const PageIndex page = cluster.below(kPages);
    cluster.store(1, segment, page, *cluster.load(1, segment, page) + 1);
  }
  EXPECT_LT(stats(1).pages_fetched, 1500);
}

TEST_F(ReadingAtRandomInASmallCache, BulkPushesNothingOut) {
  read(1, 600);
  EXPECT_GT(stats(1).pages_fetched, kPages / 8);
  EXPECT_EQ(stats(1).pages_evicted, 0);
}

}  // namespace
}  // namespace keyspan::pages
