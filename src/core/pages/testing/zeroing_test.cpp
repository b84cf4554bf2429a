// Zeroing reaches every copy, and wipes nothing that is written after it is done.

#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

TEST(Zeroing, WipesAllEarlierStoresAndNoLaterOne) {
  constexpr PageIndex kPages = PageIndex{4} * kExtentPages;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    TestCluster cluster(3, {}, seed);
    cluster.stragglers = true;
    const SegmentId segment = cluster.add_segment(kPages);
    for (PageIndex page = 0; page < kPages; page += 100) {
      cluster.store(cluster.below(3), segment, page, 9);
      cluster.load(cluster.below(3), segment, page);
    }
    cluster.zero(0, segment, {0, kPages});
    for (PageIndex page = 0; page < kPages; page += 200) cluster.store(cluster.below(3), segment, page, 42);
    cluster.run_for(50ms);
    for (PageIndex page = 0; page < kPages; page += 100)
      ASSERT_EQ(cluster.load(2, segment, page), page % 200 == 0 ? 42 : 0)
          << "seed " << seed << ", page " << page;
  }
}

TEST(Zeroing, ThatStillWaitsEndsWithItsNode) {
  TestCluster cluster(2, {.hold = 10ms});
  const SegmentId segment = cluster.add_segment(1);
  cluster.store(1, segment, 0, 9);
  cluster.nodes[0].cache.zero(segment, {0, 1}, [] { FAIL(); });
  cluster.run_for(1ms);
  cluster.expel(0);
  cluster.store(1, segment, 0, 42);
  cluster.run_for(50ms);
  ASSERT_EQ(cluster.nodes[1].cache.right(segment, 0), std::nullopt) << "it was recalled";
  EXPECT_EQ(cluster.load(1, segment, 0), 42);
}

}  // namespace
}  // namespace keyspan::pages
