// A segment's Free comes from its keeper, so it can overtake any command of a node that used the segment.

#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

struct FreedPages : testing::Test {
  FreedPages() {
    cluster.store(1, segment, 7, 1);
    cluster.store(1, segment, 8, 2);
    cluster.save(1);
    EXPECT_EQ(cluster.load(0, segment, 7), 1);
  }

  void free() {
    cluster.await([&](const auto& done) { cluster.nodes[2].cache.free_segment(cluster.segments[0], done); });
  }

  TestCluster cluster{3};
  TestCluster::Node& late = cluster.nodes[0];
  SegmentId segment = cluster.add_segment(1000);
};

TEST_F(FreedPages, ALateRequestToWriteACopyLeavesNothing) {
  free();
  late.memory.touch(late.cache, 1, segment, 7, Access::Write);
  late.cache.detach(segment);
  cluster.run_for(1s);
  EXPECT_EQ(late.memory.filled_pages(), 0);
  EXPECT_EQ(cluster.charged, 0);
}

TEST_F(FreedPages, TheNodeNeedNotHaveDetachedYet) {
  free();
  cluster.store(2, segment, 7, 3);
  late.memory.touch(late.cache, 1, segment, 7, Access::Write);
  cluster.run_for(10ms);
  late.cache.detach(segment);
  cluster.run_for(1s);
  EXPECT_EQ(late.memory.filled_pages(), 0);
}

TEST(FreedPagesInABusyCluster, EveryNodeEndsEmptyWheneverTheFreeComes) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    TestCluster cluster(4, {}, seed);
    cluster.stragglers = true;
    const SegmentId segment = cluster.add_segment(300);
    const uint64_t free_at = cluster.below(60);
    for (uint32_t thread = 1; thread <= 60; ++thread) {
      TestCluster::Node& node = cluster.nodes[cluster.below(3)];
      node.memory.touch(node.cache, thread, segment, 253 + cluster.below(6),
                        cluster.below(2) == 0 ? Access::Read : Access::Write);
      if (thread == free_at) cluster.nodes[3].cache.free_segment(cluster.segments[0], [] {});
      cluster.run_for(cluster.below(400) * 1us);
    }
    for (TestCluster::Node& node : cluster.nodes) node.cache.detach(segment);
    cluster.run_for(1s);
    for (TestCluster::Node& node : cluster.nodes) {
      EXPECT_EQ(node.memory.filled_pages(), 0) << "seed " << seed;
      EXPECT_FALSE(node.cache.has_unsaved_writes()) << "seed " << seed;
    }
  }
}

TEST(ManyFreedSegments, ShareFewCommands) {
  constexpr size_t kSegments = 300;
  constexpr ShardId kShards = 100;
  TestCluster cluster(2, {}, 1, kShards);
  for (size_t i = 0; i < kSegments; ++i) cluster.store(1, cluster.add_segment(1 << 20), i * 1000, 1);
  cluster.save(1);
  cluster.run_for(1s);
  cluster.commands_sent = 0;
  size_t freed = 0;
  for (const SegmentInfo& segment : cluster.segments)
    cluster.nodes[0].cache.free_segment(segment, [&] { ++freed; });
  cluster.run_for(cluster.least_delay);
  ASSERT_LT(cluster.commands_sent, kShards);
  EXPECT_TRUE(cluster.run_until([&] { return freed == kSegments; }));
  EXPECT_LT(cluster.commands_sent, 10 * kShards);
  EXPECT_EQ(cluster.charged, 0);
}

TEST(ManyFreedSegments, AreNotHeldUpForLongBySilentShards) {
  TestCluster cluster(1, {}, 1, 100);
  cluster.add_segment(1 << 20);
  cluster.least_delay = 1h;
  cluster.nodes[0].cache.free_segment(cluster.segments[0], [] {});
  cluster.run_for(2s);
  EXPECT_EQ(cluster.commands_sent, 100);
}

}  // namespace
}  // namespace keyspan::pages
