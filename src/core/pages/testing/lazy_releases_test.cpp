// What a release saves in a lazy segment.

#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

using enum SyncCall::Move;

struct LazyRelease : testing::Test {
  static constexpr PageIndex kRun = 24;

  void write(PageIndex end) {
    for (PageIndex page = 0; page < end; ++page) cluster.store(0, segment, page, ++writes);
  }

  void read(PageIndex end) {
    for (PageIndex page = 0; page < end; ++page) cluster.load(0, segment, page);
  }

  void change_lock(SyncCall::Move move) {
    cluster.call(
        0,
        {.thread = 1, .process = 1, .object = 2, .key = 2, .move = move, .releases = true, .undone = true});
  }

  void make_private() {
    for (int step = 0; step < 8; ++step) {
      write(kRun);
      cluster.save(0);
    }
    ASSERT_GT(at_risk(), 0);
  }

  uint64_t at_risk() {
    uint64_t count = 0;
    for (PageIndex page = 0; page < kRun; ++page) count += cache.right(segment, page) == Access::Write;
    return count;
  }

  TestCluster cluster{kNoStrictSaves, 2};
  Cache& cache = cluster.nodes[0].cache;
  SegmentId segment = cluster.add_segment(512);
  uint64_t writes = 0;
};

TEST_F(LazyRelease, SavesAWriteThatALockWasExpectedToRead) {
  for (int turn = 0; turn < 8; ++turn) {
    if (turn % 4 == 3) write(2);
    change_lock(Take);
    read(2);
    change_lock(Give);
    cluster.save(0);
    EXPECT_EQ(at_risk(), 0) << turn;
    cluster.store(1, segment, 0, ++writes);
    cluster.save(1);
  }
}

TEST_F(LazyRelease, ThatFindsARunUnwrittenStartsItsCountAgain) {
  for (int step = 0; step < 12; ++step) {
    write(kRun);
    cluster.save(0);
    EXPECT_EQ(at_risk(), 0) << step;
    cluster.save(0);
  }
}

TEST_F(LazyRelease, CountsAgainOnceAPrivateRunHasBeenSaved) {
  make_private();
  for (int step = 0; step < 100 && at_risk() != 0; ++step) {
    cluster.run_for(200ms);
    cluster.save(0);
  }
  cluster.run_for(2s);
  write(kRun);
  cluster.run_for(150ms);
  cluster.save(0);
  EXPECT_EQ(at_risk(), 0);
}

// The pages are mapped for writing at every step, as by a forecast, but change only at two in a row.
TEST_F(LazyRelease, CountsNoStepThatChangedNothing) {
  for (uint64_t step = 0; step < 16; ++step) {
    if (step % 3 != 2) ++writes;
    for (PageIndex page = 0; page < kRun; ++page) cluster.store(0, segment, page, writes);
    cluster.save(0);
    EXPECT_EQ(at_risk(), 0) << step;
  }
}

TEST_F(LazyRelease, CountsNoTurnThatOnlyReadsUnderALock) {
  for (int turn = 0; turn < 24; ++turn) {
    change_lock(Take);
    turn % 3 == 2 ? read(kRun) : write(kRun);
    change_lock(Give);
    EXPECT_EQ(at_risk(), 0) << turn;
  }
}

TEST_F(LazyRelease, OfAChildSavesThePrivateRunThatItInherited) {
  make_private();
  cache.on_fork(1);
  cache.on_unmapped(2, segment);
  cluster.await([&](const auto& done) { cache.release(0, done); });
  EXPECT_FALSE(cache.has_unsaved_writes());
}

TEST_F(LazyRelease, AtAnExitWaitsForAPrivateRunThatIsOnItsWay) {
  make_private();
  cache.save_writes([] {});
  ASSERT_TRUE(cluster.run_until([&] { return at_risk() == 0; }));
  ASSERT_TRUE(cache.has_unsaved_writes());
  cache.begin_call({.thread = 1, .process = 1}, [] {});
  cache.on_unmapped(1, segment);
  cluster.await([&](const auto& done) { cache.release(0, done); });
  EXPECT_FALSE(cache.has_unsaved_writes());
}

}  // namespace
}  // namespace keyspan::pages
