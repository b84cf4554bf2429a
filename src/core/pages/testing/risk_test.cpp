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
    cluster.call(0, {.thread = thread,
                     .process = thread,
                     .object = 1,
                     .key = 1,
                     .move = move,
                     .releases = move == Give,
                     .undone = true});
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
TEST(SlowSweep, TakesNoMoreAheadThanItHasWritten) {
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
      for (PageIndex page = end + written; page < end + 300; ++page)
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
uint64_t lost_after_releases(const PagePolicy& policy, Duration rest) {
  TestCluster cluster(policy, 2);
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
  for (const bool strict : {false, true}) {
    for (Duration rest{}; rest < 3ms; rest += 250us)
      EXPECT_EQ(lost_after_releases({.strict_saves = strict}, rest), 0);
  }
}

// The record is guessed to be as long as another lock's run. In a history, `a` and `b` are two nodes' turns
// at the record, and capitals are their turns at the run.
TEST(ReleasedRecord, UnderALockIsNotTakenForAPrivateRun) {
  for (const std::string history : {"BABAAaba", "BAABBAaAb", "BABBAAabAaA"}) {
    TestCluster cluster(kNoStrictSaves, 2);
    const SegmentId segment = cluster.add_segment(512);
    for (const char turn : history + std::string(12, 'a')) {
      const size_t node = turn == 'a' || turn == 'A' ? 0 : 1;
      const PageRange run = turn == 'a' || turn == 'b' ? PageRange{200, 3} : PageRange{100, 24};
      const auto change_lock = [&](SyncCall::Move move) {
        cluster.call(
            node,
            {.thread = 1, .process = 1, .key = run.first, .move = move, .releases = true, .undone = true});
      };
      change_lock(SyncCall::Move::Take);
      for (PageIndex page = run.first; page < run.end(); ++page)
        cluster.store(node, segment, page, *cluster.load(node, segment, page) + 1);
      change_lock(SyncCall::Move::Give);
      ASSERT_NE(cluster.nodes[node].cache.right(segment, 200), Access::Write) << history;
    }
  }
}

// Pages ahead of a short result may be mapped for writing, as if it were as long as earlier runs.
TEST(ReleasedResults, AreNotTakenForAPrivateRun) {
  constexpr PageIndex kResults = 2048;
  for (uint64_t seed = 1; seed <= 400; ++seed) {
    TestCluster cluster({.strict_saves = seed > 300}, 2, {}, seed);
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

struct WithoutStrictSaves : testing::Test {
  void write(PageIndex first, PageIndex end, Duration each = {}) {
    for (PageIndex page = first; page < end; ++page) {
      cluster.store(0, segment, page, ++writes);
      if (each != Duration::zero()) cluster.run_for(each);
    }
  }

  void make_private(PageIndex end) {
    for (int step = 0; step < 8; ++step) {
      write(0, end);
      cluster.save(0);
      cluster.run_for(20ms);
    }
    ASSERT_GT(at_risk(0, end), 0);
  }

  uint64_t at_risk(PageIndex first, PageIndex end) {
    uint64_t count = 0;
    for (PageIndex page = first; page < end; ++page) count += cache.right(segment, page) == Access::Write;
    return count;
  }

  void semop(uint64_t key, SyncCall::Move move) {
    cluster.call(0, {.thread = 1,
                     .process = 1,
                     .object = key,
                     .key = key,
                     .move = move,
                     .releases = move != SyncCall::Move::Other,
                     .undone = true});
  }

  TestCluster cluster{kNoStrictSaves, 2};
  Cache& cache = cluster.nodes[0].cache;
  SegmentId segment = cluster.add_segment(8192);
  uint64_t writes = 0;
};

TEST_F(WithoutStrictSaves, TheUnlockOfAZeroLockSavesWhateverCallsCameBetween) {
  using enum SyncCall::Move;
  for (int turn = 0; turn < 12; ++turn) {
    semop(1, Exclude);
    if (turn % 3 == 2) semop(2, Other);
    write(0, 2);
    if (turn % 4 == 3) semop(3, Other);
    semop(1, Take);
    EXPECT_EQ(at_risk(0, 2), 0) << turn;
  }
}

TEST_F(WithoutStrictSaves, AResultThatIsWrittenOnceIsSavedHoweverSlowly) {
  PageIndex first = 0;
  for (const Duration each : {1000us, 1500us, 2500us, 4000us, 6000us}) {
    write(first, first + 768, each);
    cluster.save(0);
    EXPECT_EQ(at_risk(first, first + 768), 0) << each.count();
    first += 1536;
  }
}

TEST_F(WithoutStrictSaves, ABufferThatAnotherNodeReadsIsSavedHoweverSlowlyItIsFilled) {
  for (int turn = 0; turn < 12; ++turn) {
    write(0, 256, turn < 6 ? 1000us : 1500us);
    cluster.save(0);
    EXPECT_EQ(at_risk(0, 256), 0) << turn;
    for (PageIndex page = 0; page < 256; ++page) cluster.load(1, segment, page);
  }
}

TEST_F(WithoutStrictSaves, ALocksPagesAreSavedAtEveryUnlock) {
  using enum SyncCall::Move;
  for (int spell = 0; spell < 3; ++spell) {
    for (int turn = 1; turn <= 8; ++turn) {
      semop(1, Take);
      write(0, 24);
      semop(1, Give);
      EXPECT_EQ(at_risk(0, 24), 0) << "turn " << turn << " of spell " << spell;
      cluster.run_for(20ms);
    }
    for (PageIndex page = 0; page < 24; ++page) cluster.store(1, segment, page, ++writes);
    cluster.save(1);
  }
}

TEST_F(WithoutStrictSaves, ForksInTheMiddleOfARunDoNotMakeItPrivate) {
  for (PageIndex first = 0; first < 4000; first += 500) {
    for (PageIndex page = first; page < first + 96; ++page) {
      write(page, page + 1, 300us);
      if (page % 4 == 0) cache.on_fork(1);
    }
    cluster.save(0);
    EXPECT_EQ(at_risk(first, first + 96), 0) << first;
  }
}

TEST_F(WithoutStrictSaves, APrivateRunIsSavedBeforeAnyReleaseAfterItsWritersDetach) {
  make_private(2000);
  cache.on_unmapped(1, segment);
  cluster.save(0, 2);
  EXPECT_FALSE(cache.has_unsaved_writes());
}

// The run's length, and the part of it that is then left alone.
struct FinishedPart : WithoutStrictSaves, testing::WithParamInterface<std::array<PageIndex, 3>> {};

TEST_P(FinishedPart, IsSavedWhileTheRestIsStillWritten) {
  const auto [length, first, end] = GetParam();
  make_private(length);
  bool saved = false;
  for (int step = 0; step < 24 && !saved; ++step) {  // six times the shortest period of a probe
    write(0, first);
    write(end, length);
    cluster.save(0);
    saved = cluster.run_until([&] { return at_risk(first, end) == 0; }, 20ms);
  }
  EXPECT_TRUE(saved);
}

// The counter's next fault may be taken for the start of another pass.
TEST_F(WithoutStrictSaves, AResultStaysSavedBesideACounterThatGoesOn) {
  make_private(64);
  for (int beat = 0; beat < 3000; ++beat) {
    write(0, 1, 1ms);
    if (beat >= 1000) {
      ASSERT_EQ(at_risk(1, 64), 0) << beat;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, FinishedPart,
                         testing::ValuesIn(std::vector<std::array<PageIndex, 3>>{
                             {64, 1, 64}, {150, 100, 150}, {200, 45, 61}, {256, 7, 23}, {256, 230, 250}}));

}  // namespace
}  // namespace keyspan::pages
