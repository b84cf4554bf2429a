// One process that writes a strict segment and a lazy one.

#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

struct BothKinds : testing::Test {
  SegmentId add(bool is_strict) {
    cluster.settings.pages.strict_saves = is_strict;
    return cluster.add_segment(8);
  }

  Saving call(SyncCall::Move move) {
    Cache& cache = cluster.nodes[0].cache;
    bool saved = false;
    const Saving saving = cache.begin_call({1, 1, 1, 1, move, true}, [&] { saved = true; });
    EXPECT_TRUE(saving == Saving::None || cluster.run_until([&] { return saved; }));
    cache.end_call(1, true);
    return saving;
  }

  TestCluster cluster{2};
  SegmentId strict = add(true);
  SegmentId lazy = add(false);
};

TEST_F(BothKinds, ACallWaitsOnlyForStrictPages) {
  for (const SyncCall::Move move : {SyncCall::Move::Take, SyncCall::Move::Give}) {
    cluster.store(0, lazy, 0, 1);
    EXPECT_EQ(call(move), Saving::None);
    cluster.store(0, strict, 0, 1);
    EXPECT_EQ(call(move), Saving::First);
    EXPECT_EQ(cluster.nodes[0].cache.right(strict, 0), Access::Read);
    EXPECT_EQ(cluster.nodes[0].cache.right(lazy, 0), Access::Write);
  }
}

TEST_F(BothKinds, AWriteThatASignalBrokeOffPutsNoPageAtRiskAfterItsThreadsRelease) {
  for (const SegmentId segment : {strict, lazy}) {
    cluster.store(1, segment, 0, 7);
    ASSERT_EQ(cluster.nodes[0].memory.touch(cluster.nodes[0].cache, 1, segment, 0, Access::Write), nullptr);
    cluster.save(0);
    EXPECT_FALSE(
        cluster.run_until([&] { return cluster.nodes[0].cache.right(segment, 0) == Access::Write; }, 1s));
  }
}

TEST_F(BothKinds, AResumedStoreKeepsItsRightThroughAsManyReleasesAsItHasHadReturns) {
  Cache& cache = cluster.nodes[0].cache;
  for (const SegmentId segment : {strict, lazy}) {
    const auto may_write = [&] { return cache.right(segment, 0) == Access::Write; };
    cluster.store(1, segment, 0, 7);
    cache.fault({.segment = segment, .access = Access::Write, .thread = 1, .process = 1, .returns = 2});
    cluster.save(0);
    EXPECT_TRUE(cluster.run_until(may_write, 1s));
    cluster.save(0);
    EXPECT_TRUE(may_write());
    cluster.save(0);
    if (segment == lazy) cluster.run_for(1ms);  // its release does not wait
    EXPECT_FALSE(may_write());
  }
}

}  // namespace
}  // namespace keyspan::pages
