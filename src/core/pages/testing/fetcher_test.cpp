#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

TEST(Fills, NeedNoProofAfterTheirGuessedRightsHaveGoneBack) {
  TestCluster cluster(1);
  const SegmentId segment = cluster.add_segment(8);
  cluster.load(0, segment, 4);
  cluster.store(0, segment, 3, 1);
  EXPECT_FALSE(cluster.nodes[0].cache.wants_proof({segment, 4, Access::Write, 1}));
}

TEST(Proofs, LeaveOutALastPageThatTheNextSlabStartsOn) {
  TestCluster cluster(2);
  const SegmentId segment = cluster.add_segment(64);
  for (const bool is_shared : {false, true}) {
    cluster.nodes[0].memory.bound_to_write = {10, 20};
    cluster.store(0, segment, 10, 1);
    EXPECT_EQ(cluster.nodes[0].cache.right(segment, 28), Access::Write);
    EXPECT_EQ(cluster.nodes[0].cache.right(segment, 29) != Access::Write, is_shared);
    cluster.save(0);
    cluster.store(1, segment, 29, 1);
  }
}

TEST(ReadingAround, AnEdgeThatIsReadInNoOrderComesInAFewMisses) {
  TestCluster cluster(2);
  const SegmentId segment = cluster.add_segment(200);
  for (PageIndex page = 0; page < 200; ++page) cluster.load(1, segment, page);
  for (PageIndex page = 0; page < 200; ++page) cluster.store(0, segment, page, page);
  cluster.save(0);
  const uint64_t before = cluster.nodes[1].cache.stats().misses;
  for (const PageIndex page : {107, 101, 110, 104, 112, 100, 109, 103, 111, 106, 102, 108, 105})
    EXPECT_EQ(cluster.load(1, segment, page), page);
  EXPECT_LE(cluster.nodes[1].cache.stats().misses - before, 2U);
}

}  // namespace
}  // namespace keyspan::pages
