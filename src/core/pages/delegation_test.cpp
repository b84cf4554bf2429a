// Pages that two nodes pass straight to each other, and every way in which that ends.

#include "pages/test_cluster.h"

namespace keyspan::pages {
namespace {

constexpr PageIndex kPage = 5;
constexpr Duration kHop = 1ms;

class Delegating : public testing::Test {
 protected:
  Delegating() {
    cluster.least_delay = kHop;
    cluster.extra_delay = 1us;
  }

  uint64_t delegated(size_t node) { return cluster.nodes[node].cache.stats().delegated_pages; }

  // Node 0 writes and releases, and node 1 reads.
  void pass(int rounds) {
    for (int round = 0; round < rounds; ++round) {
      cluster.store(0, segment, kPage, ++value);
      cluster.save(0);
      ASSERT_EQ(cluster.load(1, segment, kPage), value);
      cluster.save(1);
      cluster.run_for(60ms);
    }
  }

  void delegate() {
    pass(6);
    ASSERT_EQ(delegated(0), 1);
    ASSERT_EQ(delegated(1), 1);
  }

  int hops(const std::function<void()>& step) {
    const Time start = cluster.now();
    step();
    return static_cast<int>((cluster.now() - start) / kHop);
  }

  void rejoin(size_t node) {
    cluster.admit(node);
    cluster.run_for(20 * kHop);
  }

  TestCluster cluster{3, {.hold = 0us, .quiet = 500ms, .lost_wait = 0s}};
  SegmentId segment = cluster.add_segment(16);
  uint64_t value = 0;
};

TEST_F(Delegating, AMissAndASaveTakeTwoHopsEach) {
  delegate();
  const uint64_t sent = cluster.nodes[0].cache.stats().pages_transferred;
  EXPECT_LE(hops([&] { cluster.store(0, segment, kPage, 77); }), 2);
  EXPECT_EQ(hops([&] { cluster.save(0); }), 2);
  EXPECT_EQ(hops([&] { EXPECT_EQ(cluster.load(1, segment, kPage), 77); }), 0);
  EXPECT_EQ(cluster.nodes[0].cache.stats().pages_transferred, sent + 1);
}

TEST_F(Delegating, APageThatThreadsFightOverGoesBackToItsShard) {
  delegate();
  for (uint64_t turn = 0; turn < 40; ++turn) cluster.store(turn % 2, segment, kPage, turn);
  EXPECT_EQ(delegated(0) + delegated(1), 0);
  EXPECT_EQ(cluster.inspect(2).hot.size(), 1);
}

TEST_F(Delegating, NodesThatMayFailTogetherGetNone) {
  for (const size_t node : {0, 1}) {
    cluster.nodes[node].failure_domain = 9;
    cluster.expel(node);
    rejoin(node);
  }
  pass(12);
  EXPECT_EQ(delegated(0), 0);
}

TEST_F(Delegating, ThreeCopiesAllowNone) {
  cluster.settings.copies = 3;
  cluster.nodes.emplace_back(cluster, CacheOptions()).origin.node = 4;
  cluster.admit(3);
  for (uint64_t round = 1; round < 12; ++round) {
    cluster.store(3, segment, kPage, round);
    ASSERT_EQ(cluster.load(1, segment, kPage), round);
    for (const size_t node : {3, 1}) cluster.save(node);
    cluster.run_for(60ms);
  }
  EXPECT_EQ(delegated(3), 0);
}

TEST_F(Delegating, AThirdNodeSeesAnUnsavedWrite) {
  delegate();
  cluster.store(0, segment, kPage, 77);
  EXPECT_EQ(cluster.load(2, segment, kPage), 77);
  cluster.run_for(10 * kHop);
  EXPECT_EQ(delegated(0) + delegated(1), 0);
}

TEST_F(Delegating, AThirdNodesWriteReachesBoth) {
  delegate();
  cluster.store(2, segment, kPage, 77);
  for (const size_t node : {1, 0}) EXPECT_EQ(cluster.load(node, segment, kPage), 77);
}

TEST_F(Delegating, AReleasedPageOutlivesItsWriter) {
  delegate();
  cluster.store(0, segment, kPage, 77);
  cluster.save(0);
  cluster.expel(0);
  EXPECT_EQ(cluster.load(2, segment, kPage), 77);
}

TEST_F(Delegating, AReleaseOutlivesItsReader) {
  delegate();
  cluster.store(0, segment, kPage, 77);
  cluster.expel(1);
  cluster.save(0);
  cluster.expel(0);
  EXPECT_EQ(cluster.load(2, segment, kPage), 77);
}

TEST_F(Delegating, ASuspectEndsItAtOnce) {
  delegate();
  cluster.set_standing(1, Standing::Suspected);
  cluster.run_for(5 * kHop);
  EXPECT_EQ(delegated(0), 0);
  pass(12);
  EXPECT_EQ(delegated(0), 0);
}

TEST_F(Delegating, AnUnsavedWriteIsLostUntilItIsHandedBack) {
  delegate();
  cluster.store(0, segment, kPage, 77);
  cluster.expel(0);
  EXPECT_EQ(cluster.load(1, segment, kPage), std::nullopt);
  EXPECT_EQ(cluster.inspect(2).lost_pages, 1);
  rejoin(0);
  EXPECT_EQ(cluster.load(1, segment, kPage), 77);
}

// At some of these moments neither has a token.
TEST(Delegations, BothHandBackWhateverWasOnItsWay) {
  for (int moment = 0; moment < 24; ++moment) {
    SCOPED_TRACE(moment);
    TestCluster cluster(3, {.hold = 0us, .quiet = 500ms, .pin = false, .lost_wait = 0s});
    const SegmentId segment = cluster.add_segment(16);
    for (uint64_t turn = 0; turn < 8; ++turn) {
      cluster.store(turn % 2, segment, kPage, turn);
      cluster.save(turn % 2);
      cluster.run_for(60ms);
    }
    ASSERT_EQ(cluster.nodes[0].cache.stats().delegated_pages, 1);
    cluster.nodes[0].memory.touch(cluster.nodes[0].cache, 2, segment, kPage, Access::Write);
    cluster.run_for(moment / 2 * 30us);
    for (const size_t node : {0, 1}) cluster.expel(node);
    for (const int node : {moment % 2, 1 - moment % 2}) {
      cluster.admit(node);
      cluster.run_for(10ms);
    }
    EXPECT_EQ(cluster.load(2, segment, kPage), 7);
  }
}

TEST_F(Delegating, AWriterThatNeverHeardOfItLosesNothing) {
  pass(3);
  TestCluster::Node& writer = cluster.nodes[0];
  writer.memory.touch(writer.cache, 2, segment, kPage, Access::Write);
  cluster.run_for(kHop + kHop / 2);  // the reader has dropped its copy, so the request is granted at once
  ASSERT_EQ(delegated(0), 0);
  cluster.expel(0);
  ASSERT_TRUE(cluster.run_until([&] { return delegated(1) == 1; }, kHop));
  cluster.run_for(10 * kHop);
  rejoin(0);
  EXPECT_EQ(cluster.load(2, segment, kPage), value);
}

TEST_F(Delegating, ADestroyedWriteIsLost) {
  delegate();
  cluster.store(0, segment, kPage, 77);
  cluster.nodes[0].memory.destroy(segment, kPage);
  cluster.save(0);
  for (const size_t node : {1, 2}) EXPECT_EQ(cluster.load(node, segment, kPage), std::nullopt);
}

TEST_F(Delegating, ZeroingReachesBoth) {
  delegate();
  cluster.await([&](auto done) { cluster.nodes[2].cache.zero(segment, {kPage, 1}, std::move(done)); });
  for (const size_t node : {1, 0}) EXPECT_EQ(cluster.load(node, segment, kPage), 0);
}

TEST_F(Delegating, AnIdleOneGoesBackToTheShard) {
  delegate();
  cluster.run_for(11s);
  for (const size_t node : {0, 1}) cluster.expel(node);
  EXPECT_EQ(cluster.load(2, segment, kPage), value);
}

TEST_F(Delegating, ADetachSendsItBackToTheShard) {
  delegate();
  cluster.nodes[1].cache.detach(segment);
  cluster.run_for(10 * kHop);
  for (const size_t node : {0, 1}) cluster.expel(node);
  EXPECT_EQ(cluster.load(2, segment, kPage), value);
}

}  // namespace
}  // namespace keyspan::pages
