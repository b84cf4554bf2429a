// Buffers whose pages stay on their node.

#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

struct KeptPages : testing::Test {
  Sealer keep(Duration patience = 20ms) { return keeper.cache.keep({{segment, 7}, {segment, 8}}, patience); }

  Sealer seal() {
    Sealer kept = keep();
    cluster.store(0, segment, 7, 1);
    cluster.store(0, segment, 8, 1);
    EXPECT_EQ(kept(), Sealing::Sealed);
    return kept;
  }

  bool rival_gets(PageIndex page, Duration within) {
    TestCluster::Node& rival = cluster.nodes[1];
    if (rival.memory.state(1) != FakeMemory::State::Waiting)
      rival.memory.touch(rival.cache, 1, segment, page, Access::Write);
    return cluster.run_until([&] { return rival.memory.state(1) != FakeMemory::State::Waiting; }, within);
  }

  TestCluster cluster{3};
  TestCluster::Node& keeper = cluster.nodes[0];
  SegmentId segment = cluster.add_segment(1000);
};

TEST_F(KeptPages, ARivalAndASaveWaitForTheKeepsEnd) {
  Sealer kept = seal();
  bool saved = false;
  keeper.cache.save_writes([&] { saved = true; });
  EXPECT_FALSE(rival_gets(8, 1s));
  EXPECT_FALSE(saved);
  kept = nullptr;
  EXPECT_TRUE(rival_gets(8, 50ms));
  EXPECT_TRUE(cluster.run_until([&] { return saved; }, 50ms));
}

TEST_F(KeptPages, OnlyTheKeptPagesMissTheirQuietSave) {
  Sealer kept = seal();
  cluster.store(0, segment, 9, 1);
  cluster.run_for(200ms);
  EXPECT_EQ(keeper.cache.right(segment, 8), Access::Write);
  EXPECT_EQ(keeper.cache.right(segment, 9), Access::Read);
  kept = nullptr;
  cluster.run_for(2ms);
  EXPECT_FALSE(keeper.cache.has_unsaved_writes());
}

TEST_F(KeptPages, ASealRunsOut) {
  const Sealer kept = seal();
  EXPECT_FALSE(rival_gets(7, 9s));
  EXPECT_TRUE(rival_gets(7, 2s));
}

TEST_F(KeptPages, APageIsHeldOnlyBehindTheEarlierOnes) {
  const Sealer kept = keep(5s);
  cluster.store(0, segment, 8, 1);
  EXPECT_TRUE(rival_gets(8, 100ms));
  cluster.store(0, segment, 7, 1);
  EXPECT_FALSE(rival_gets(7, 1s));
  EXPECT_EQ(kept(), Sealing::Missing);
  EXPECT_TRUE(rival_gets(7, 5s));
}

TEST_F(KeptPages, ALaterKeepGivesWayToARivalThatWaits) {
  Sealer first = seal();
  EXPECT_FALSE(rival_gets(7, 100ms));
  const Sealer second = keep(5s);
  EXPECT_EQ(second(), Sealing::Wanted);
  first = nullptr;
  EXPECT_TRUE(rival_gets(7, 50ms));
}

}  // namespace
}  // namespace keyspan::pages
