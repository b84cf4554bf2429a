// Which pages a crash may cost, how long an access waits for them, and how they are cleared.

#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

struct PageLoss : testing::Test {
  void write(size_t node, PageIndex first, PageIndex end) {
    for (PageIndex page = first; page < end; ++page) cluster.store(node, segment, page, page + 1);
  }

  // Node 0 is expelled with pages 7 and 700, and may return.
  void cut_off_a_writer() {
    write(0, 7, 9);
    cluster.save(0);
    for (const PageIndex page : {7, 700}) cluster.store(0, segment, page, 42);
    cluster.awaited.insert(cluster.nodes[0].origin.node);
    cluster.expel(0);
    cluster.run_for(1ms);
  }

  void begin_load(PageIndex page) { reader.memory.touch(reader.cache, 1, segment, page, Access::Read); }

  Report clear_lost() { return recover(Remedy::Zeros); }

  Report recover(Remedy remedy, const std::function<void()>& on_its_way = [] {}) {
    Report cleared;
    cluster.await([&](const auto& done) {
      cluster.nodes[2].cache.recover(segment, remedy, [&cleared, done](Report report) {
        cleared = std::move(report);
        done();
      });
      on_its_way();
    });
    return cleared;
  }

  TestCluster cluster{3};
  SegmentId segment = cluster.add_segment(4000);
  TestCluster::Node& reader = cluster.nodes[1];
};

TEST_F(PageLoss, ASweepThatEndsAtANeighboursSlabCostsItNothing) {
  write(1, 600, 1200);
  cluster.save(1);
  write(0, 0, 600);
  cluster.run_for(1ms);
  cluster.load(0, segment, 600);
  cluster.expel(0);
  for (PageIndex page = 600; page < 1200; ++page) ASSERT_EQ(cluster.load(2, segment, page), page + 1);
}

TEST_F(PageLoss, ZerosThatANeighbourWroteAreItsDataToo) {
  for (PageIndex page = 600; page < 1200; ++page) cluster.store(1, segment, page, 0);
  cluster.save(1);
  write(0, 0, 600);
  cluster.run_for(1ms);
  cluster.expel(0);
  for (PageIndex page = 600; page < 1200; ++page) ASSERT_EQ(cluster.load(2, segment, page), 0) << page;
}

TEST_F(PageLoss, AnAccessWaitsForTheHolderAndGetsItsLastWrite) {
  cut_off_a_writer();
  begin_load(7);
  cluster.run_for(20s);
  EXPECT_EQ(reader.memory.state(1), FakeMemory::State::Waiting);
  cluster.save(1, 2);
  cluster.admit(0);
  cluster.run_for(200ms);
  EXPECT_EQ(reader.memory.state(1), FakeMemory::State::Running);
  EXPECT_EQ(cluster.load(1, segment, 7), 42);
}

TEST_F(PageLoss, TheWaitIsBoundedOnceForAllOfAHoldersPages) {
  cut_off_a_writer();
  begin_load(7);
  cluster.run_for(CacheOptions().lost_wait + 200ms);
  EXPECT_EQ(reader.memory.state(1), FakeMemory::State::Failed);
  begin_load(700);
  cluster.run_for(1ms);
  EXPECT_EQ(reader.memory.state(1), FakeMemory::State::Failed);
}

TEST_F(PageLoss, TheWaitEndsWhenTheHolderIsKnownToBeGone) {
  cut_off_a_writer();
  begin_load(7);
  cluster.run_for(1s);
  cluster.awaited.clear();
  cluster.run_for(200ms);
  EXPECT_EQ(reader.memory.state(1), FakeMemory::State::Failed);
}

TEST_F(PageLoss, ClearingZeroesOnlyLostPagesAndOutlastsTheHoldersReturn) {
  cut_off_a_writer();
  begin_load(7);
  EXPECT_EQ(clear_lost().lost_pages, 2);
  cluster.run_for(200ms);
  EXPECT_EQ(reader.memory.state(1), FakeMemory::State::Running);
  cluster.store(1, segment, 700, 5);
  cluster.admit(0);
  cluster.run_for(1ms);
  EXPECT_EQ(cluster.load(0, segment, 7), 0);
  EXPECT_EQ(cluster.load(0, segment, 8), 9);
  EXPECT_EQ(cluster.load(0, segment, 700), 5);
}

TEST_F(PageLoss, ClearingRevivesALostShardsPagesOnce) {
  write(0, 255, 257);
  cluster.lose_shard(shard_of(cluster.settings, {segment, 0}), 5);
  EXPECT_EQ(cluster.load(1, segment, 255), std::nullopt);
  EXPECT_EQ(clear_lost().cleared_shards, 1);
  EXPECT_EQ(cluster.load(1, segment, 255), 0);
  cluster.store(1, segment, 255, 3);
  EXPECT_EQ(clear_lost().cleared_shards, 0);
  EXPECT_EQ(cluster.load(0, segment, 255), 3);
  EXPECT_EQ(cluster.load(1, segment, 256), 257);
}

TEST_F(PageLoss, RestoringGivesTheSavedCopiesAndOutlastsTheHoldersReturn) {
  cut_off_a_writer();
  std::vector<PageRange> restored = recover(Remedy::SavedCopy).recovered;
  std::ranges::sort(restored, {}, &PageRange::first);
  EXPECT_EQ(restored, (std::vector<PageRange>{{7, 1}, {700, 1}}));
  EXPECT_EQ(cluster.load(1, segment, 7), 8);
  cluster.admit(0);
  cluster.run_for(1ms);
  EXPECT_EQ(cluster.load(0, segment, 7), 8);
  EXPECT_EQ(cluster.load(0, segment, 700), 0);
}

TEST_F(PageLoss, RestoringLeavesALostShardsPagesLost) {
  write(0, 255, 257);
  cluster.lose_shard(shard_of(cluster.settings, {segment, 0}), 5);
  EXPECT_EQ(recover(Remedy::SavedCopy).lost_shards, 1);
  EXPECT_EQ(cluster.load(1, segment, 255), std::nullopt);
  EXPECT_EQ(clear_lost().lost.at(0).range, (PageRange{0, kExtentPages}));
}

struct LateRecovery : PageLoss, testing::WithParamInterface<Remedy> {};
INSTANTIATE_TEST_SUITE_P(Remedies, LateRecovery, testing::Values(Remedy::Zeros, Remedy::SavedCopy));

TEST_P(LateRecovery, SparesThePagesOfALaterCrash) {
  cut_off_a_writer();
  cluster.store(1, segment, 8, 43);
  const Report report = recover(GetParam(), [&] {
    cluster.expel(1);
    cluster.set_standing(1, Standing::Expelled);
  });
  EXPECT_EQ(report.lost_pages, 2);
  EXPECT_EQ(report.later_losses, 1);
  EXPECT_NE(cluster.load(2, segment, 7), std::nullopt);
  EXPECT_EQ(cluster.load(2, segment, 8), std::nullopt);
  cluster.admit(1);
  cluster.run_for(1ms);
  EXPECT_EQ(cluster.load(2, segment, 8), 43);
}

}  // namespace
}  // namespace keyspan::pages
