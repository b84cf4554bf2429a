// Without strict saves: patterns of access that look like a sweep to write ahead of, and are not.

#include "pages/prefetch/scan.h"
#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

struct PagesAtRisk : testing::Test {
  void write(PageIndex first, uint64_t count) {
    for (PageIndex page = first; page < first + count; ++page) cluster.store(0, segment, page, 1);
  }

  uint64_t lost_in_a_crash() {
    cluster.expel(0);
    cluster.run_for(1ms);
    return cluster.inspect(1).lost_pages;
  }

  TestCluster cluster{kNoStrictSaves, 3};
  SegmentId segment = cluster.add_segment(10'000);
};

TEST_F(PagesAtRisk, ASweepThatEndsEarlyIsNotTakenForOneOfTheLengthAtWhichItWasLastSeen) {
  PageIndex first = 0;
  for (const uint64_t length : {50, 27, 15}) {
    write(first += 1000, length);
    cluster.save(0);
    cluster.leave(0);
  }
  write(9000, 1);
  EXPECT_EQ(lost_in_a_crash(), 1);
}

TEST_F(PagesAtRisk, AFarReadAlongOldRowsTakesNoWriteRights) {
  for (PageIndex row = 0; row < 18; ++row) cluster.load(0, segment, row * 16);
  write(0, 15);
  write(240, 18);
  cluster.load(0, segment, 387);
  cluster.run_for(1ms);
  EXPECT_NE(cluster.nodes[0].cache.right(segment, 388), Access::Write);
}

TEST_F(PagesAtRisk, OneWriteOnTheNextOfRowsThatWereOnlyReadTakesNoOther) {
  for (const PageIndex page : {100, 140}) cluster.load(0, segment, page);
  write(180, 12);
  write(220, 1);
  cluster.run_for(1ms);
  EXPECT_NE(cluster.nodes[0].cache.right(segment, 221), Access::Write);
}

TEST_F(PagesAtRisk, AWriteWhereAReleasedSweepLastFaultedDoesNotReviveIt) {
  for (PageIndex page = 8; page < 19; ++page) {
    const PageIndex first = page * 300;
    cluster.nodes[0].cache.forget_thread(1);
    write(first, 19);
    cluster.save(0);
    cluster.leave(0);
    cluster.run_for(1ms);
    write(first + page, 1);
    write(first + page + 3, 1);
    cluster.run_for(1ms);
    EXPECT_NE(cluster.nodes[0].cache.right(segment, first + page + 4), Access::Write) << page;
  }
}

TEST_F(PagesAtRisk, AProvenRunOfAnotherNodesDataComesAtOnceAndNoMoreOfIt) {
  for (PageIndex page = 0; page < 4000; ++page) cluster.store(1, segment, page, 2);
  cluster.save(1);
  for (const PageRange run : {PageRange{10, 24}, PageRange{200, 3000}}) {
    const uint64_t before = cluster.nodes[0].cache.stats().misses;
    cluster.nodes[0].memory.bound_to_write = run;
    write(run.first, run.count);
    EXPECT_LE(cluster.nodes[0].cache.stats().misses - before, 1 + run.count / 200);
  }
  EXPECT_LE(lost_in_a_crash(), 3024);
  for (const PageIndex page : {9, 34, 199, 3200}) EXPECT_EQ(cluster.load(1, segment, page), 2);
}

// The last step of a run maps pages beyond its end, and nothing shows that they were not written.
TEST_F(PagesAtRisk, ALocksPagesReachAtMostAnEighthBeyondWhatWasWritten) {
  using enum SyncCall::Move;
  const auto change_lock = [&](uint32_t thread, SyncCall::Move move) {
    cluster.call(
        0,
        {.thread = thread, .process = thread, .object = 1, .key = 1, .move = move, .releases = move == Give});
  };
  for (int turn = 0; turn < 2; ++turn) {
    change_lock(1, Take);
    write(100, 96);
    change_lock(1, Give);
  }
  change_lock(2, Take);
  cluster.access(0, segment, 100, Access::Write, 2);
  cluster.run_for(500us);
  const uint64_t lost = lost_in_a_crash();
  EXPECT_GT(lost, 96);
  EXPECT_LE(lost, 96 + 96 / 8);
}

// After a second, the thread's own first pages become the forecast for its next ones.
TEST(SlowSweep, TakesNoMoreAheadThanTwiceWhatItHasWritten) {
  constexpr PageIndex kFirst = 705;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    TestCluster cluster(kNoStrictSaves, 2, {}, seed);
    const SegmentId segment = cluster.add_segment(2048);
    for (uint64_t written = 1; written <= 96; ++written) {
      const PageIndex end = kFirst + written;
      cluster.store(0, segment, end - 1, 1);
      cluster.run_for(Duration(cluster.below(60'000'000)));
      if (written < 20 && cluster.below(4) == 0) cluster.load(1, segment, end);
      if (written == seed / 2) cluster.run_for(1s);
      for (PageIndex page = end + 2 * written; page < end + 300; ++page)
        ASSERT_NE(cluster.nodes[0].cache.right(segment, page), Access::Write)
            << written << " with seed " << seed;
    }
  }
}

TEST(Scans, GoingRoundAFewContendedPagesOfOneRowIsNoSweep) {
  Scans scans;
  const auto fault = [&](PageIndex page, Access access) -> const Scan& {
    return scans.follow({.segment = 1, .page = page, .access = access}, false);
  };
  for (const PageIndex page : {100, 140, 180}) fault(page, Access::Read);
  for (PageIndex turn = 0; turn < 100; ++turn)
    ASSERT_EQ(fault(180 + turn % 3, Access::Write).access(), Access::Read) << turn;
}

// A process rewrites one page and releases it, again and again. Its node crashes `rest` after the last
// release.
uint64_t lost_after_releases(Duration rest) {
  TestCluster cluster(2);
  const SegmentId segment = cluster.add_segment(8);
  for (uint64_t step = 1; step <= 10; ++step) {
    cluster.store(0, segment, 3, step);
    cluster.save(0);
  }
  cluster.run_for(rest);
  cluster.expel(0);
  cluster.run_for(10ms);
  return cluster.inspect(1).lost_pages;
}

TEST(ReleasedRecord, StaysSafe) {
  for (Duration rest{}; rest < 3ms; rest += 250us) EXPECT_EQ(lost_after_releases(rest), 0);
}

// Pages ahead of a short result may be mapped for writing, as if it were as long as earlier runs.
TEST(ReleasedResults, StaySafe) {
  constexpr PageIndex kResults = 2048;
  for (uint64_t seed = 301; seed <= 400; ++seed) {
    TestCluster cluster(2, {}, seed);
    const SegmentId segment = cluster.add_segment(4096);
    const auto update = [&](PageIndex first, uint64_t count) {
      for (PageIndex page = first; page < first + count; ++page)
        cluster.store(0, segment, page, *cluster.load(0, segment, page) + 1);
    };
    PageIndex end = kResults;
    for (uint64_t step = 0, steps = cluster.below(60); step < steps; ++step) {
      update(step % 2 * 512, 70);
      cluster.load(1, segment, step % 2 * 512 + (cluster.below(8) == 0 ? cluster.below(70) : 0));
      update(1024, 2);
      const uint64_t length = std::array{0, 0, 1, 1, 1, 24}[cluster.below(6)];
      update(std::exchange(end, end + length), length);
      cluster.run_for(Duration(cluster.below(seed % 2 == 0 ? 1'000'000 : 60'000'000)));
      cluster.save(0);
    }
    cluster.run_for(500us);
    cluster.expel(0);
    cluster.run_for(10ms);
    for (const LostPages& lost : cluster.inspect(1).lost) {
      EXPECT_TRUE(lost.range.end() <= kResults || lost.range.first >= end)
          << lost.range.first << "+" << lost.range.count << " with seed " << seed << " end " << end;
    }
  }
}

}  // namespace
}  // namespace keyspan::pages
