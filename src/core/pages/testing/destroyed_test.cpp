// Pages that a hardware error destroys in a node's memory.

#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

// The parameter says whether pages leave in the background.
struct DestroyedPages : testing::TestWithParam<bool> {
  DestroyedPages() {
    holder.memory.on_leave = [this](const std::shared_ptr<Background>& work) {
      if (GetParam()) cluster.at(cluster.now() + 1ms, [work] { work->finish(); });
      return GetParam();
    };
    cluster.store(0, segment, 7, 1);
    cluster.store(0, segment, 8, 2);
    cluster.save(0);
  }

  void write_and_destroy() {
    cluster.store(0, segment, 7, 3);
    cluster.store(0, segment, 8, 4);
    holder.memory.destroy(segment, 7);
  }

  TestCluster cluster{3};
  TestCluster::Node& holder = cluster.nodes[0];
  SegmentId segment = cluster.add_segment(1000);
};

TEST_P(DestroyedPages, ASavedPageIsFetchedAgain) {
  holder.memory.destroy(segment, 7);
  holder.cache.discard(segment, 7);
  cluster.run_for(5ms);
  EXPECT_EQ(cluster.load(0, segment, 7), 1);
}

TEST_P(DestroyedPages, AWrittenPageIsLostAlone) {
  write_and_destroy();
  EXPECT_EQ(cluster.load(1, segment, 7), std::nullopt);
  EXPECT_EQ(cluster.load(1, segment, 8), 4);
  holder.cache.discard(segment, 7);
  cluster.run_for(5ms);
  EXPECT_EQ(cluster.load(0, segment, 7), std::nullopt);
  EXPECT_EQ(cluster.inspect(2).lost_pages, 1);
}

TEST_P(DestroyedPages, AWrittenPageIsNotHandedBack) {
  write_and_destroy();
  cluster.expel(0);
  cluster.admit(0);
  cluster.run_for(10ms);
  EXPECT_EQ(cluster.load(1, segment, 7), std::nullopt);
  EXPECT_EQ(cluster.load(1, segment, 8), 4);
}

TEST_P(DestroyedPages, ARecoverySparesOneThatIsLostWhileItIsOnItsWay) {
  write_and_destroy();
  EXPECT_EQ(cluster.load(1, segment, 7), std::nullopt);
  cluster.run_for(10ms);
  holder.memory.destroy(segment, 8);

  std::optional<Report> report;
  const Duration usual = std::exchange(cluster.least_delay, 1s);
  cluster.nodes[2].cache.recover(segment, Remedy::Zeros, [&](Report given) { report = std::move(given); });
  cluster.least_delay = usual;
  EXPECT_EQ(cluster.load(1, segment, 8), std::nullopt);
  ASSERT_TRUE(cluster.run_until([&] { return report.has_value(); }));
  EXPECT_EQ(report->lost_pages, 1);
  EXPECT_EQ(report->later_losses, 1);
  EXPECT_EQ(cluster.load(2, segment, 7), 0);
  EXPECT_EQ(cluster.load(2, segment, 8), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(, DestroyedPages, testing::Bool());

}  // namespace
}  // namespace keyspan::pages
