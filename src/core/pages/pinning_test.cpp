#include <cstdlib>

#include "pages/test_crowd.h"

namespace keyspan::pages {
namespace {

std::vector<PageIndex> lodged_pages(TestCluster& cluster, size_t asking_node = 0) {
  std::vector<PageIndex> pages;
  for (const HotPage& hot : cluster.inspect(asking_node).hot) {
    if (hot.lodged && hot.pinned) pages.push_back(hot.page);
  }
  return pages;
}

class Pinning : public testing::Test {
 protected:
  void start_all(const Crowd::Habit& habit) {
    for (size_t node = 0; node < cluster_.nodes.size(); ++node) crowd_.start(node, habit);
    cluster_.run_for(100ms);
  }

  TestCluster cluster_{6};
  Crowd crowd_{cluster_};
};

TEST_F(Pinning, AContendedPageStopsMovingAndIsReported) {
  start_all({});
  EXPECT_EQ(crowd_.growth(&CacheStats::misses, 1s), 0);
  const Report report = cluster_.inspect(0);
  ASSERT_EQ(report.hot.size(), 1);
  EXPECT_TRUE(report.hot[0].pinned);
  EXPECT_EQ(report.hot[0].nodes.size(), 6);
  crowd_.stop();
  EXPECT_EQ(crowd_.counters[0].reached, crowd_.counters[0].begun);
}

TEST_F(Pinning, APinnedPageSurvivesItsWriters) {
  start_all({});
  for (size_t node = 1; node < 5; ++node) {
    crowd_.kill(node);
    cluster_.expel(node);
    cluster_.run_for(3ms);
  }
  cluster_.run_for(100ms);
  EXPECT_EQ(crowd_.bus_errors, 0);
  EXPECT_EQ(cluster_.inspect(0).lost_pages, 0);
}

TEST_F(Pinning, APageThatOneNodeIsLeftWithGoesBackToIt) {
  start_all({});
  for (size_t node = 1; node < 6; ++node) crowd_.kill(node);
  cluster_.run_for(400ms);
  EXPECT_EQ(crowd_.growth(&CacheStats::remote_execs, 1s), 0);
}

TEST_F(Pinning, APageThatIsOnlyReadIsCopiedAgain) {
  start_all({});
  crowd_.stop();
  start_all({.write_percent = 0});
  EXPECT_EQ(crowd_.growth(&CacheStats::faults, 1s), 0);
}

TEST_F(Pinning, ThreadsInABurstTakeTurnsWithAllTheirPages) {
  start_all({.gap = 0us, .pages = 4, .write_percent = 100});
  cluster_.run_for(200ms);
  const auto begun = [&] { return crowd_.counters[0].begun * 4; };
  const uint64_t before = begun();
  const uint64_t faults = crowd_.growth(&CacheStats::faults, 1s);
  EXPECT_GT(begun() - before, 2 * faults);
  EXPECT_TRUE(cluster_.inspect(0).hot.at(0).pinned);
}

TEST_F(Pinning, AThreadThatHasStoppedWritingPutsNoPageAtRisk) {
  start_all({.gap = 0us, .pages = 2, .write_percent = 100});
  cluster_.run_for(200ms);
  crowd_.stop_writing(0);
  cluster_.run_for(50ms);
  EXPECT_FALSE(cluster_.run_until([&] { return cluster_.nodes[0].cache.has_unsaved_writes(); }, 500ms));
}

TEST_F(Pinning, ThreadsThatWorkBetweenAccessesTakeNoTurns) {
  start_all({.gap = 400us, .pages = 4, .write_percent = 100});
  EXPECT_EQ(crowd_.growth(&CacheStats::misses, 1s), 0);
}

TEST_F(Pinning, ARemoteExecDoesNotQueueBehindTurns) {
  for (size_t node = 1; node < 6; ++node) crowd_.start(node, {.gap = 0us, .write_percent = 100});
  crowd_.start(0, {});
  cluster_.run_for(200ms);
  const uint64_t before = cluster_.nodes[0].cache.stats().remote_execs;
  cluster_.run_for(1s);
  EXPECT_GT(cluster_.nodes[0].cache.stats().remote_execs - before, 500);
}

TEST_F(Pinning, TheLastThreadInABurstKeepsItsPages) {
  start_all({.gap = 0us, .pages = 4, .write_percent = 100});
  for (size_t node = 1; node < 6; ++node) crowd_.kill(node);
  cluster_.run_for(400ms);
  EXPECT_EQ(crowd_.growth(&CacheStats::remote_execs, 1s), 0);
}

TEST_F(Pinning, AStoreWaitsForKnownDeaths) {
  start_all({.write_percent = 0});
  crowd_.start(0, {.write_percent = 100});
  cluster_.run_for(100ms);
  ASSERT_GT(crowd_.growth(&CacheStats::remote_execs, 5ms), 0);
  cluster_.nodes[0].memory.committed = false;
  cluster_.run_for(3ms);
  const uint64_t before = crowd_.counters[0].reached;
  cluster_.run_for(5ms);
  EXPECT_EQ(crowd_.counters[0].reached, before);
  cluster_.nodes[0].memory.committed = true;
  cluster_.nodes[0].cache.on_deaths_committed();
  cluster_.run_for(5ms);
  EXPECT_GT(crowd_.counters[0].reached, before);
}

TEST_F(Pinning, ASuspectDoesNotExecuteRemotely) {
  start_all({});
  cluster_.set_standing(0, Standing::Suspected);
  cluster_.run_for(20ms);
  const CacheStats before = cluster_.nodes[0].cache.stats();
  cluster_.run_for(20ms);
  EXPECT_EQ(cluster_.nodes[0].cache.stats().remote_execs, before.remote_execs);
  EXPECT_GT(cluster_.nodes[0].cache.stats().misses, before.misses);
}

TEST_F(Pinning, ARemoteExecToALostShardEndsInABusError) {
  start_all({});
  cluster_.lose_shard(shard_of(cluster_.settings, {crowd_.segment, 0}), 5);
  crowd_.stop();
  EXPECT_GT(crowd_.bus_errors, 0);
}

class Lodgings : public Pinning {
 protected:
  void SetUp() override {
    start_all({.pages = 4});
    cluster_.run_for(200ms);
    lodged_ = lodged_pages(cluster_);
    ASSERT_EQ(lodged_.size(), 3);
  }

  void expect_every_addition() {
    cluster_.nodes[0].memory.on_begin_remote_exec = nullptr;
    for (const auto& [page, counter] : crowd_.counters)
      EXPECT_EQ(cluster_.load(0, crowd_.segment, page), counter.begun);
  }

  std::vector<PageIndex> lodged_;
};

TEST_F(Lodgings, NeighboursStayApartAndComeHomeWhenNeeded) {
  EXPECT_EQ(crowd_.growth(&CacheStats::misses, 1s), 0);
  EXPECT_EQ(lodged_pages(cluster_).size(), 3);
  crowd_.stop();
  expect_every_addition();
  EXPECT_EQ(lodged_pages(cluster_).size(), 0);
}

TEST_F(Lodgings, TheLastUserGetsThePages) {
  for (size_t node = 1; node < 6; ++node) crowd_.kill(node);
  cluster_.run_for(3s);
  EXPECT_EQ(crowd_.growth(&CacheStats::remote_execs, 1s), 0);
}

TEST_F(Lodgings, APageComesHomeThoughItsCourierDies) {
  crowd_.stop();
  for (size_t node = 1; node < 6; ++node) {
    FakeMemory& memory = cluster_.nodes[node].memory;
    memory.on_begin_remote_exec = nullptr;
    memory.touch(cluster_.nodes[node].cache, 1, crowd_.segment, lodged_[node % 3], Access::Read);
    cluster_.run_for(node * 100us);
    cluster_.expel(node);
  }
  expect_every_addition();
}

TEST_F(Lodgings, AreZeroedAndFreed) {
  crowd_.stop();
  Cache& cache = cluster_.nodes[0].cache;
  cluster_.await([&](auto done) { cache.zero(crowd_.segment, {lodged_[0], 1}, std::move(done)); });
  crowd_.counters[lodged_[0]].begun = 0;
  expect_every_addition();
  for (TestCluster::Node& node : cluster_.nodes) node.cache.detach(crowd_.segment);
  cluster_.run_for(10ms);
  cluster_.await([&](auto done) { cache.free_segment(cluster_.segments.front(), std::move(done)); });
  EXPECT_LT(cluster_.snapshot_bytes(), kPageSize);
}

TEST_F(Lodgings, APageIsLostWithItsHost) {
  const ShardId home = shard_of(cluster_.settings, {crowd_.segment, 0});
  for (ShardId shard = 1; shard <= cluster_.settings.page_shards; ++shard) {
    if (shard != home) cluster_.lose_shard(shard, 5);
  }
  cluster_.run_for(100ms);
  crowd_.stop();
  cluster_.nodes[0].memory.on_begin_remote_exec = nullptr;
  for (PageIndex page : lodged_) EXPECT_EQ(cluster_.load(0, crowd_.segment, page), std::nullopt);
  EXPECT_EQ(cluster_.inspect(0).lost_pages, 3);
}

TEST_F(Lodgings, ACourierReportsAHostThatIsLostBeforeItAnswers) {
  crowd_.stop();
  TestCluster::Node& node = cluster_.nodes[0];
  node.memory.on_begin_remote_exec = nullptr;
  node.memory.touch(node.cache, 1, crowd_.segment, lodged_[0], Access::Read);
  cluster_.run_for(320us);  // it has been summoned, and has no answer yet
  const ShardId home = shard_of(cluster_.settings, {crowd_.segment, 0});
  for (ShardId shard = 1; shard <= cluster_.settings.page_shards; ++shard) {
    if (shard != home) cluster_.lose_shard(shard, 5);
  }
  EXPECT_TRUE(cluster_.run_until([&] { return node.memory.state(1) == FakeMemory::State::Failed; }));
}

// Threads come and go with new habits, so that pages change mode, while nodes are expelled, suspected and
// detached. KEYSPAN_SEEDS sets how many seeds run.
TEST(RandomPinning, EveryAccessSeesTheOneTrueMemory) {
  const char* wanted = std::getenv("KEYSPAN_SEEDS");
  uint64_t remote_execs = 0;
  uint64_t lodged = 0;
  for (uint64_t seed = 1; seed <= (wanted == nullptr ? 40 : std::stoull(wanted)) && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    TestCluster cluster(3 + seed % 4, {.hold = seed % 2 == 0 ? 0us : 200us}, seed, seed % 5 == 0 ? 1 : 3);
    cluster.stragglers = true;
    Crowd crowd(cluster);
    for (int round = 0; round < 150; ++round) {
      const size_t index = cluster.below(cluster.nodes.size());
      TestCluster::Node& node = cluster.nodes[index];
      node.memory.committed = true;
      node.cache.on_deaths_committed();
      cluster.set_standing(index, cluster.below(10) == 0 ? Standing::Suspected : Standing::Trusted);
      crowd.kill(index);
      const uint64_t fault = cluster.below(10);
      if (fault == 0 && seed % 3 != 0) {
        cluster.expel(index);
        cluster.run_for(Duration(cluster.below(3'000'000)));
        cluster.admit(index);
      } else if (fault == 1) {
        node.cache.detach(crowd.segment);
        node.cache.attach(cluster.segments.front());
      } else if (fault == 2) {
        node.memory.committed = false;
      } else if (fault == 3) {
        cluster.recopy(1 + cluster.below(cluster.settings.page_shards));
      }
      const uint64_t rarity = seed % 4 < 2 ? 1 : 8;  // of the habits that move pages
      for (uint64_t left = cluster.below(3); left > 0; --left) {
        crowd.start(index, {.gap = cluster.below(8 * rarity) == 0 ? 0us : 1ms,
                            .pages = 1 + cluster.below(3),
                            .write_percent = static_cast<unsigned>(cluster.below(100)),
                            .unfit_percent = cluster.below(4 * rarity) == 0 ? 20U : 0U});
      }
      // A long calm lets pages be lodged.
      cluster.run_for(Duration(cluster.below(round % 8 == 0 ? 100'000'000 : 10'000'000)));
      if (round % 8 == 0 && node.admitted && node.memory.committed)
        lodged += lodged_pages(cluster, index).size();
    }
    for (TestCluster::Node& node : cluster.nodes) {
      node.memory.committed = true;
      node.cache.on_deaths_committed();
    }
    crowd.stop();
    cluster.run_for(1s);
    ASSERT_TRUE(seed % 3 != 0 || crowd.bus_errors == 0);
    cluster.nodes[0].memory.on_begin_remote_exec = nullptr;
    for (const auto& [page, counter] : crowd.counters) {
      const std::optional<uint64_t> value = cluster.load(0, crowd.segment, page);
      ASSERT_TRUE(value >= counter.reached && value <= counter.begun);
    }
    remote_execs += crowd.total(&CacheStats::remote_execs);
  }
  EXPECT_GT(remote_execs, 1000);
  EXPECT_GT(lodged, 10);
}

}  // namespace
}  // namespace keyspan::pages
