#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

constexpr uint64_t kExtent = kExtentPages;

TEST(Rationing, OnlyNewPagesAreRefused) {
  TestCluster cluster(2);
  const SegmentId segment = cluster.add_segment(8 * kExtent);
  cluster.store(0, segment, 0, 1);
  cluster.store(0, segment, 100, 0);
  cluster.save(0);
  cluster.store(0, segment, 300, 3);  // not yet saved

  cluster.rationing.everyone = true;
  EXPECT_EQ(cluster.load(1, segment, 300), 3U);
  cluster.store(1, segment, 0, 4);
  cluster.store(1, segment, 100, 5);
  EXPECT_EQ(cluster.load(0, segment, 100), 5U);
  EXPECT_EQ(cluster.load(1, segment, 200), 0U);
  EXPECT_EQ(cluster.access(1, segment, 200, Access::Write), nullptr);
  EXPECT_EQ(cluster.load(1, segment, 200), 0U);
  EXPECT_EQ(cluster.access(1, segment, 5 * kExtent, Access::Write), nullptr);

  cluster.rationing = {};
  cluster.store(1, segment, 200, 6);
  EXPECT_EQ(cluster.load(0, segment, 200), 6U);
}

TEST(Rationing, ReadingIsFreeAndLeavesLittleBehind) {
  constexpr uint64_t kExtents = 20'000;
  TestCluster cluster(1);
  const SegmentId segment = cluster.add_segment(kExtents * kExtent);
  cluster.rationing.everyone = true;
  for (uint64_t extent = 0; extent < kExtents; extent += 2)
    ASSERT_EQ(cluster.load(0, segment, extent * kExtent), 0U);
  EXPECT_EQ(cluster.charged, 0);
  cluster.nodes[0].cache.detach(segment);
  cluster.run_for(1s);
  EXPECT_LT(cluster.snapshot_bytes(), 4096U * cluster.settings.page_shards);
}

TEST(Rationing, UnusedGuessesAndFreedPagesAreRefunded) {
  constexpr int64_t kWritten = 3 * kExtent;
  constexpr int64_t kBytes = kWritten * kPageSize;
  TestCluster cluster(1);
  const SegmentId segment = cluster.add_segment(64 * kExtent);
  for (PageIndex page = 0; page < kWritten; ++page) cluster.store(0, segment, page, 1);
  EXPECT_GT(cluster.charged, kBytes);
  cluster.save(0);
  EXPECT_NEAR(cluster.charged, kBytes, 0.02 * kBytes);

  cluster.nodes[0].cache.detach(segment);
  cluster.run_for(1s);
  cluster.await(
      [&](auto done) { cluster.nodes[0].cache.free_segment(cluster.segments[0], std::move(done)); });
  EXPECT_EQ(cluster.charged, 0);
}

TEST(Rationing, ALongFillIsOnlySampledAndItsEndIsStillSeen) {
  constexpr uint64_t kDense = 48 * kExtent;
  constexpr uint64_t kSparse = 2 * kExtent;
  for (const uint64_t stride : {2, 3, 16, 17}) {
    TestCluster cluster(1);
    const SegmentId segment = cluster.add_segment(kDense + kSparse * stride);
    for (PageIndex page = 0; page < kDense; ++page) cluster.store(0, segment, page, 1);
    EXPECT_LT(cluster.nodes[0].memory.pages_peeked, kDense / 2);
    for (PageIndex page = kDense; page < kDense + kSparse * stride; page += stride)
      cluster.store(0, segment, page, 1);
    cluster.save(0);
    EXPECT_LE(cluster.charged / kPageSize, kDense + kSparse + 2 * kExtent) << stride;
  }
}

TEST(Rationing, SkippedPagesCostAtMostAnEighthOfTheRunBeforeThem) {
  constexpr uint64_t kSparse = 2 * kExtent;
  for (const auto& [dense, stride, value] : std::to_array<std::array<uint64_t, 3>>(
           {{0, 2, 1}, {0, 3, 1}, {0, 2, 0}, {0, 1, 0}, {1024, 2, 1}, {1024, 2, 0}})) {
    TestCluster cluster(1);
    const SegmentId segment = cluster.add_segment(16 * kExtent);
    for (PageIndex page = 0; page < dense + kSparse * stride; page += page < dense ? 1 : stride)
      cluster.store(0, segment, page, value);
    cluster.save(0);
    const uint64_t charged = cluster.charged / kPageSize;
    EXPECT_GE(charged, dense + kSparse) << stride << ' ' << value;
    EXPECT_LE(charged, dense + dense / 8 + kSparse + 4) << stride << ' ' << value;  // with the records
  }
}

// Garbage that is only imagined would have each shard copy the extent after every rewrite.
TEST(Rationing, OnlyPagesThatShareStorageWithLiveOnesAreGarbage) {
  TestCluster cluster(1, {.quiet = 1h});
  const SegmentId segment = cluster.add_segment(kExtent);
  const auto pages_charged_after_saving = [&](PageIndex first, PageIndex end) {
    for (PageIndex page = first; page < end; ++page) cluster.store(0, segment, page, 1);
    cluster.save(0);
    return static_cast<uint64_t>(cluster.charged) / kPageSize;
  };
  EXPECT_EQ(pages_charged_after_saving(0, kExtent), kExtent);
  EXPECT_GE(pages_charged_after_saving(0, 200), kExtent + 200);
  for (int round = 0; round < 3; ++round) {
    EXPECT_LE(pages_charged_after_saving(200, kExtent), kExtent + 1);  // a scan may open one page too many
    EXPECT_EQ(pages_charged_after_saving(0, 200), kExtent);
  }
  for (PageIndex end = 199; end > 190; --end) EXPECT_LE(pages_charged_after_saving(0, end), 2 * kExtent);
}

TEST(Rationing, AnOverfullCacheSavesPagesThatAreStillBeingWritten) {
  constexpr uint64_t kCapacity = 2 * kExtent;
  TestCluster cluster(1, {.quiet = 1h});
  const SegmentId segment = cluster.add_segment(8 * kExtent);
  for (PageIndex page = 0; page < 8 * kExtent; ++page) cluster.store(0, segment, page, page + 1);
  Cache& cache = cluster.nodes[0].cache;
  cache.limit_capacity(kCapacity * kPageSize);
  EXPECT_TRUE(cluster.run_until([&] { return cache.stats().resident_pages <= kCapacity; }));
  for (PageIndex page = 0; page < 8 * kExtent; ++page) ASSERT_EQ(cluster.load(0, segment, page), page + 1);
}

}  // namespace
}  // namespace keyspan::pages
