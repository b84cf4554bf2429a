// When lost pages may have their saved copies back, without an operator's word that it need not be exact.

#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

constexpr PageIndex kData = 7;
constexpr PageIndex kFlag = 3000;

struct ExactRestore : testing::Test {
  ExactRestore() {
    for (const PageIndex page : {kData, kFlag}) cluster.store(0, segment, page, 1);
    cluster.save(0);
  }

  // Another node reads it, so it survives.
  void show(SegmentId where, PageIndex page) {
    cluster.store(0, where, page, 2);
    EXPECT_EQ(cluster.load(1, where, page), 2);
  }

  void receive(uint32_t process) { cluster.call(0, {.thread = process, .process = process, .key = 1}); }

  void crash(bool may_return = false) {
    if (may_return) cluster.awaited.insert(cluster.nodes[0].origin.node);
    cluster.expel(0);
    cluster.run_for(1ms);
  }

  Report restore(SegmentId which, Remedy remedy = Remedy::SavedCopyIfExact) {
    std::optional<Report> report;
    cluster.nodes[2].cache.recover(which, remedy, [&](Report given) { report = std::move(given); });
    EXPECT_TRUE(cluster.run_until([&] { return report.has_value(); }));
    return report.value_or(Report());
  }

  void expect_restored() {
    const Report report = restore(segment);
    EXPECT_EQ(report.doubt, Doubt::None);
    EXPECT_NE(report.lost_pages, 0);
    EXPECT_EQ(cluster.load(2, segment, kData), 1);
  }

  void expect_refused(Doubt doubt) {
    const uint64_t lost = cluster.inspect(2).lost_pages;
    const Report report = restore(segment);
    EXPECT_EQ(report.doubt, doubt);
    EXPECT_EQ(report.lost_pages, 0);
    EXPECT_EQ(cluster.inspect(2).lost_pages, lost);
    EXPECT_NE(restore(segment, Remedy::SavedCopy).lost_pages, 0);
  }

  TestCluster cluster{3};
  SegmentId segment = cluster.add_segment(4000);
};

TEST_F(ExactRestore, UndoesAllStoresSinceTheLastRelease) {
  for (const PageIndex page : {kData, kFlag}) cluster.store(0, segment, page, 2);
  crash();
  expect_restored();
  EXPECT_EQ(cluster.load(2, segment, kFlag), 1);
}

TEST_F(ExactRestore, KeepsAnEarlierStore) {
  show(segment, kFlag);
  cluster.store(0, segment, kData, 2);
  crash(true);
  expect_restored();
}

TEST_F(ExactRestore, RefusesIfALaterStoreHasSurvived) {
  cluster.store(0, segment, kData, 2);
  show(segment, kFlag);
  crash();
  expect_refused(Doubt::LaterEffects);
}

TEST_F(ExactRestore, SeesALaterStoreToAnotherSegment) {
  cluster.store(0, segment, kData, 2);
  show(cluster.add_segment(1), 0);
  crash();
  expect_refused(Doubt::LaterEffects);
}

TEST_F(ExactRestore, SeesALaterZeroing) {
  cluster.store(0, segment, kData, 2);
  cluster.zero(0, segment, {kFlag, 1});
  crash();
  expect_refused(Doubt::LaterEffects);
}

TEST_F(ExactRestore, IgnoresOtherKeySpacesAndNodes) {
  cluster.store(0, segment, kData, 2);
  show(cluster.add_segment(1, 1, 5), 0);
  cluster.store(1, segment, kFlag, 3);
  cluster.save(1);
  crash();
  expect_restored();
}

TEST_F(ExactRestore, SeesALaterReceiveOfTheWriter) {
  cluster.store(0, segment, kData, 2);
  receive(1);
  crash();
  expect_refused(Doubt::LaterEffects);
}

TEST_F(ExactRestore, IgnoresAReceiveWithNothingUnsavedInItsKeySpace) {
  receive(1);
  cluster.store(0, segment, kData, 2);
  EXPECT_EQ(cluster.nodes[0].cache.begin_call({.thread = 2, .process = 2, .space = 5}, [] {}), Saving::None);
  crash();
  expect_restored();
}

TEST_F(ExactRestore, SeesALaterReceiveOfAProcessThatHasReadTheStore) {
  receive(1);
  cluster.store(0, segment, kData, 2);
  TestCluster::Node& node = cluster.nodes[0];
  node.memory.touch(node.cache, 2, segment, kData, Access::Read);
  receive(2);
  crash();
  expect_refused(Doubt::LaterEffects);
}

TEST_F(ExactRestore, SeesALaterReceiveOfAProcessThatMayHaveBeenTold) {
  receive(1);
  cluster.store(0, segment, kData, 2);
  cluster.nodes[0].memory.make_system_call(1);
  receive(2);
  crash();
  expect_refused(Doubt::LaterEffects);
}

TEST_F(ExactRestore, SeesAReceiveIntoALostPage) {
  const Sealer kept = cluster.nodes[0].cache.keep({{segment, kData}}, 20ms);
  cluster.store(0, segment, kData, 2);
  ASSERT_EQ(kept(), Sealing::Sealed);
  crash();
  expect_refused(Doubt::LaterEffects);
}

// The crash loses whatever is still on the slow network.
TEST_F(ExactRestore, SeesAReceiveIntoAPageThatTheNodeAlreadyHad) {
  cluster.store(0, segment, kData, 2);
  const Duration usual = std::exchange(cluster.least_delay, 5ms);
  const Sealer kept = cluster.nodes[0].cache.keep({{segment, kData}}, 20ms);
  ASSERT_TRUE(cluster.run_until([&] { return kept() == Sealing::Sealed; }));
  cluster.least_delay = usual;
  crash();
  expect_refused(Doubt::LaterEffects);
}

TEST_F(ExactRestore, AReceiveGoesAheadThoughARoundTripOutlastsItsWord) {
  cluster.store(0, segment, kData, 2);
  cluster.least_delay = 400ms;
  const Sealer kept = cluster.nodes[0].cache.keep({{segment, kData}}, 10s);
  EXPECT_TRUE(cluster.run_until([&] { return kept() == Sealing::Sealed; }));
}

TEST_F(ExactRestore, ForgetsAnOldReceive) {
  cluster.store(0, segment, kFlag, 2);
  receive(1);
  cluster.run_for(1s);
  cluster.store(0, segment, kData, 2);
  crash();
  expect_restored();
}

TEST_F(ExactRestore, OnlyTheFirstOfManyReceivesWaits) {
  int waits = 0;
  for (uint64_t round = 0; round < 200; ++round) {
    cluster.store(0, segment, kData, round);
    waits += cluster.nodes[0].cache.begin_call({.thread = 1, .process = 1}, [] {}) != Saving::None ? 1 : 0;
    cluster.run_for(10ms);
  }
  EXPECT_EQ(waits, 1);
}

TEST_F(ExactRestore, RefusesWhileTheWriterMayBringLaterStoresToAnotherSegment) {
  const SegmentId other = cluster.add_segment(1);
  cluster.store(0, segment, kData, 2);
  cluster.store(0, other, 0, 2);
  crash(true);
  EXPECT_EQ(restore(segment).doubt, Doubt::MayReturn);
  cluster.awaited.clear();
  expect_restored();
  EXPECT_EQ(restore(other).doubt, Doubt::None);
  EXPECT_EQ(cluster.load(2, other, 0), 0);
}

TEST_F(ExactRestore, RefusesAfterTheLossOfAnyShard) {
  cluster.store(0, segment, kData, 2);
  cluster.lose_shard(shard_of(cluster.settings, {segment, 1}), 5);
  crash();
  expect_refused(Doubt::LostShard);
}

TEST_F(ExactRestore, RefusesALazySegment) {
  cluster.settings.pages = kNoStrictSaves;
  segment = cluster.add_segment(10);
  cluster.store(0, segment, kData, 2);
  crash();
  expect_refused(Doubt::Lazy);
}

// The writer comes back at each moment of the restore in turn.
TEST(RestoreBesideAReturn, NeverMixesThemSilently) {
  int mixed = 0;
  for (int seed = 0; seed < 200; ++seed) {
    TestCluster cluster(3, {}, seed);
    const SegmentId segment = cluster.add_segment(4000);
    for (const PageIndex page : {kData, kFlag}) cluster.store(0, segment, page, 2);
    cluster.expel(0);
    cluster.run_for(1ms);
    std::optional<Report> report;
    cluster.nodes[2].cache.recover(segment, Remedy::SavedCopyIfExact,
                                   [&](Report given) { report = std::move(given); });
    cluster.run_for(seed * 4us);
    cluster.admit(0);
    cluster.run_for(10ms);
    if (cluster.load(1, segment, kData) == cluster.load(1, segment, kFlag)) continue;
    ++mixed;
    EXPECT_EQ(report.value().doubt, Doubt::LaterEffects);
  }
  EXPECT_GT(mixed, 0);
}

}  // namespace
}  // namespace keyspan::pages
