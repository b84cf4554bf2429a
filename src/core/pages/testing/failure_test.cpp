// What is saved when, and what survives which failure.

#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

struct PageFailures : testing::Test {
  TestCluster cluster{3};
  SegmentId segment = cluster.add_segment(10'000);
};

TEST_F(PageFailures, AReaderOrAnIdleWriterLosesNothing) {
  for (PageIndex page = 0; page < 1000; ++page) cluster.store(0, segment, page, page + 1);
  EXPECT_EQ(cluster.load(1, segment, 5), 6);
  cluster.run_for(200ms);
  cluster.expel(0);
  cluster.expel(1);
  for (PageIndex page = 0; page < 3000; ++page)
    ASSERT_EQ(cluster.load(2, segment, page), page < 1000 ? page + 1 : 0);
  cluster.store(2, segment, 5, 1);
}

TEST_F(PageFailures, ASteadyWriterKeepsItsPageAndSavesItSoonAfterStopping) {
  for (uint64_t value = 1; value < 100; ++value) {
    cluster.store(0, segment, 7, value);
    cluster.run_for(23ms);
  }
  EXPECT_EQ(cluster.nodes[0].cache.stats().faults, 1);
  cluster.run_for(200ms - 23ms);
  EXPECT_FALSE(cluster.nodes[0].cache.has_unsaved_writes());
}

TEST_F(PageFailures, OnlyThePageOutForWritingIsLostAndItComesBack) {
  cluster.store(0, segment, 7, 1);
  cluster.store(0, segment, 700, 2);
  cluster.save(0);
  cluster.store(0, segment, 7, 3);
  const Origin writer = cluster.nodes[0].origin;
  cluster.expel(0);
  EXPECT_EQ(cluster.load(1, segment, 7), std::nullopt);
  EXPECT_EQ(cluster.load(1, segment, 8), 0);
  EXPECT_EQ(cluster.load(1, segment, 700), 2);
  const Report report = cluster.inspect(1);
  ASSERT_EQ(report.lost.size(), 1);
  EXPECT_EQ(report.lost[0].range, (PageRange{7, 1}));
  EXPECT_EQ(report.lost[0].writer, writer);

  cluster.admit(0);
  cluster.run_for(1ms);
  EXPECT_EQ(cluster.load(1, segment, 7), 3);
}

TEST_F(PageFailures, AWriteAheadRisksNoMoreThanTheScanHasWritten) {
  for (PageIndex page = 0; page < 40; ++page) cluster.store(0, segment, page, 1);
  cluster.expel(0);
  cluster.run_for(1ms);
  EXPECT_LE(cluster.inspect(1).lost_pages, 2 * 40);
}

TEST_F(PageFailures, TwoStrayFaultsDoNotMakeASweepRiskOtherRows) {
  cluster.load(0, segment, 489);
  cluster.load(0, segment, 466);
  for (PageIndex page = 442; page < 456; ++page) cluster.store(0, segment, page, 1);
  cluster.expel(0);
  cluster.run_for(1ms);
  EXPECT_LE(cluster.inspect(1).lost_pages, 2 * 14);
  for (PageIndex page = 300; page < 442; ++page) ASSERT_EQ(cluster.load(1, segment, page), 0) << page;
}

// Node 0's guesses are then still on their way, and some wait for node 1, which does not answer.
SegmentId sweep_up_to_a_silent_reader(TestCluster& cluster, PageIndex length) {
  const SegmentId segment = cluster.add_segment(2000);
  cluster.load(1, segment, length);
  cluster.nodes[1].cache.end();
  cluster.nodes[1].admitted = false;
  for (PageIndex page = 0; page < length; ++page) cluster.store(0, segment, page, 1);
  return segment;
}

TEST(PageRelease, ACrashAfterSavingLosesNothing) {
  for (PageIndex length = 1; length < 700; length += length / 4 + 1) {
    TestCluster cluster(3);
    sweep_up_to_a_silent_reader(cluster, length);
    cluster.save(0);
    cluster.run_for(1ms);
    EXPECT_FALSE(cluster.nodes[0].cache.has_unsaved_writes());
    cluster.expel(0);
    cluster.run_for(1ms);
    ASSERT_EQ(cluster.inspect(2).lost_pages, 0) << length;
  }
}

TEST(PageRelease, AWaitingReaderKeepsNoGuessAlive) {
  for (PageIndex length = 1; length < 700; length += length / 4 + 1) {
    TestCluster cluster(3);
    const SegmentId segment = sweep_up_to_a_silent_reader(cluster, length);
    TestCluster::Node& sweeper = cluster.nodes[0];
    sweeper.memory.touch(sweeper.cache, 2, segment, length, Access::Read);
    cluster.save(0);
    cluster.expel(1);
    cluster.run_for(5ms);
    EXPECT_NE(sweeper.memory.touch(sweeper.cache, 2, segment, length, Access::Read), nullptr) << length;
    cluster.expel(0);
    cluster.run_for(1ms);
    ASSERT_EQ(cluster.inspect(2).lost_pages, 0) << length;
  }
}

TEST_F(PageFailures, AShortOrSlowPatternOfWritesRisksOnlyItsOwnPages) {
  uint64_t written = 0;
  auto write = [&](PageIndex first, PageIndex stride, uint64_t count, Duration pause) {
    for (uint64_t i = 0; i < count; ++i) {
      cluster.store(0, segment, first + i * stride, 1);
      cluster.run_for(pause);
      ASSERT_NE(cluster.nodes[0].cache.right(segment, first + (i + 1) * stride), Access::Write) << first;
    }
    written += pause < 200ms ? count : 0;
  };
  write(0, 35, 50, 200ms);
  write(2000, 1, 50, 200ms);
  write(3000, 1, 7, 1ms);
  write(4000, 5, 31, 1ms);
  cluster.expel(0);
  cluster.run_for(1ms);
  EXPECT_EQ(cluster.inspect(1).lost_pages, written);
}

TEST_F(PageFailures, ReadingOnFromAFinishedWriteRisksNothing) {
  for (const bool releases : {true, false}) {
    const PageIndex first = releases ? 0 : 5000;
    for (PageIndex page = first; page < first + 4; ++page) cluster.store(0, segment, page, 1);
    releases ? cluster.save(0) : cluster.run_for(200ms);
    for (PageIndex page = first + 4; page < first + 100; ++page) {
      cluster.load(0, segment, page);
      ASSERT_FALSE(cluster.nodes[0].cache.has_unsaved_writes()) << page;
    }
  }
}

TEST_F(PageFailures, AWrittenPageStaysUntilDeathsAreCommitted) {
  cluster.store(0, segment, 7, 1);
  cluster.nodes[0].memory.committed = false;
  FakeMemory& reader = cluster.nodes[1].memory;
  reader.touch(cluster.nodes[1].cache, 1, segment, 7, Access::Read);
  cluster.run_for(1s);
  EXPECT_EQ(reader.state(1), FakeMemory::State::Waiting);
  cluster.nodes[0].memory.committed = true;
  cluster.nodes[0].cache.on_deaths_committed();
  cluster.run_for(1ms);
  EXPECT_EQ(cluster.load(1, segment, 7), 1);
}

TEST_F(PageFailures, APageWrittenAfterASecondDeathWaitsForThatOneToo) {
  TestCluster::Node& writer = cluster.nodes[0];
  writer.memory.committed = false;
  std::array<bool, 2> saved{};
  for (size_t death = 0; death < saved.size(); ++death) {
    cluster.store(0, segment, death * kExtentPages, 1);
    writer.cache.save_writes([&saved, death] { saved[death] = true; });
    cluster.run_for(5ms);
  }
  for (const std::array<bool, 2> expected : {std::array{true, false}, std::array{true, true}}) {
    writer.cache.on_deaths_committed();
    cluster.run_for(5ms);
    EXPECT_EQ(saved, expected);
  }
}

TEST_F(PageFailures, SavingWaitsForAPageThatARecallHasAlreadyTaken) {
  cluster.store(0, segment, 7, 1);
  Cache& writer = cluster.nodes[0].cache;
  cluster.nodes[0].memory.committed = false;
  cluster.nodes[1].memory.touch(cluster.nodes[1].cache, 1, segment, 7, Access::Write);
  cluster.run_for(5ms);
  ASSERT_EQ(writer.right(segment, 7), std::nullopt);
  bool saved = false;
  writer.save_writes([&] { saved = true; });
  cluster.run_for(5ms);
  EXPECT_TRUE(writer.has_unsaved_writes());
  EXPECT_FALSE(saved);
  writer.on_deaths_committed();
  cluster.run_for(5ms);
  EXPECT_TRUE(saved);
}

// Node 0 leaves all its copying and dropping unfinished.
struct SlowDepartures : PageFailures {
  SlowDepartures() {
    cluster.nodes[0].memory.on_leave = [this](std::shared_ptr<Background> begun) {
      work = std::move(begun);
      return true;
    };
  }

  std::shared_ptr<Background> work;
};

TEST_F(SlowDepartures, AWriterWaitsUntilACopyIsReallyGone) {
  EXPECT_EQ(cluster.load(0, segment, 7), 0);
  FakeMemory& writer = cluster.nodes[1].memory;
  writer.touch(cluster.nodes[1].cache, 1, segment, 7, Access::Write);
  cluster.run_for(1s);
  EXPECT_EQ(writer.state(1), FakeMemory::State::Waiting);
  work->finish();
  cluster.run_for(1ms);
  EXPECT_EQ(writer.state(1), FakeMemory::State::Running);
}

TEST_F(SlowDepartures, APageThatIsStillBeingCopiedIsUnsavedAndIsHandedBack) {
  cluster.store(0, segment, 7, 1);
  bool saved = false;
  cluster.nodes[0].cache.save_writes([&] { saved = true; });
  cluster.run_for(1s);
  EXPECT_FALSE(saved);
  cluster.expel(0);
  cluster.admit(0);
  cluster.run_for(1ms);
  EXPECT_EQ(cluster.load(1, segment, 7), 1);
}

TEST_F(PageFailures, TheLastDetachSavesEverything) {
  for (PageIndex page = 0; page < 2000; ++page) cluster.store(0, segment, page, page + 1);
  cluster.nodes[0].cache.detach(segment);
  cluster.run_for(5ms);
  EXPECT_EQ(cluster.nodes[0].memory.filled_pages(), 0);
  cluster.expel(0);
  for (PageIndex page = 0; page < 2000; ++page) ASSERT_EQ(cluster.load(1, segment, page), page + 1);
}

TEST_F(PageFailures, ALostShardsPagesNeverReadAsUntouched) {
  cluster.store(0, segment, 7, 1);
  EXPECT_EQ(cluster.load(1, segment, 7), 1);
  cluster.lose_shard(shard_of(cluster.settings, {segment, 0}), 5);
  EXPECT_EQ(cluster.load(1, segment, 7), std::nullopt);
  EXPECT_EQ(cluster.load(2, segment, 8), std::nullopt);
  EXPECT_EQ(cluster.load(2, segment, kExtentPages), 0);
  EXPECT_EQ(cluster.inspect(0).lost_shards, 1);

  const SegmentId later = cluster.add_segment(2000, 5);
  for (PageIndex page = 0; page < 2000; page += 100) EXPECT_EQ(cluster.load(2, later, page), 0);
}

TEST_F(PageFailures, ZeroingReachesCopiesWritersAndLostPagesAndNothingElse) {
  for (PageIndex page = 0; page < 1000; ++page) cluster.store(0, segment, page, 9);
  EXPECT_EQ(cluster.load(1, segment, 300), 9);
  cluster.store(2, segment, 400, 9);
  cluster.expel(2);
  cluster.zero(1, segment, {100, 800});
  cluster.admit(2);
  for (size_t node = 0; node < 3; ++node) {
    for (PageIndex page = 0; page < 1000; ++page) {
      ASSERT_EQ(cluster.load(node, segment, page), page >= 100 && page < 900 ? 0 : 9) << page;
    }
  }
}

// The first node's save went through, but it heard neither that nor its next grant.
TEST(PageDirectory, APageHandedBackUnderAnOlderGrantDoesNotUndoALaterWrite) {
  struct Last : Step {
    void notify(const Origin&, Bytes bytes) override { notice = *decode_notice(bytes); }
    Notice notice;
  } step;
  const std::unique_ptr<Machine> directory = make_directory({});
  const ExtentId extent{1, 0};
  const PageSet page = PageSet::of(1);
  auto filled = [&](char byte) { return PageData{page, Bytes(std::string(kPageSize, byte))}; };
  auto ask = [&](const Origin& from, Access access) {
    directory->apply(
        from, encode_command(Request{.extent = extent, .access = access, .needed = page, .proven = page}),
        step);
    return std::get<Grant>(step.notice);
  };
  const Origin first{1, 1};
  const Origin second{2, 2};
  const GrantNumber seen = ask(first, Access::Write).number;
  directory->apply(first, encode_command(Return{extent, page, page, page, filled('a')}), step);
  ask(second, Access::Write);
  directory->apply(second, encode_command(Return{extent, page, page, page, filled('b')}), step);
  ask(first, Access::Write);
  directory->set_standing(first, Standing::Expelled, step);
  directory->apply({3, 1}, encode_command(HandBack{extent, first.incarnation, seen, page, filled('a')}),
                   step);
  EXPECT_TRUE(ask(second, Access::Read).data.bytes == filled('b').bytes);
}

TEST(PageDirectory, AMalformedCommandChangesNothing) {
  struct Silent : Step {
    void notify(const Origin&, Bytes) override { ADD_FAILURE(); }
  } step;
  const std::unique_ptr<Machine> directory = make_directory({});
  const Bytes before = directory->snapshot();
  const PageSet page = PageSet::of(1);
  directory->apply({1, 1}, Bytes("nonsense"), step);
  directory->apply({1, 1}, encode_command(Return{{1, 0}, page, page, {}, {page, Bytes("short")}}), step);
  directory->apply({1, 1}, encode_command(Request{{1, UINT64_MAX}, 0, Access::Read, page}), step);
  EXPECT_TRUE(directory->snapshot() == before);
}

// Before a written page leaves, Memory looks for deaths. Those may start a save of their own.
TEST(Deaths, ASaveThatOneStartsIsNotLostInAnother) {
  TestCluster cluster(PagePolicy{.strict_saves = false}, 2);
  TestCluster::Node& node = cluster.nodes[0];
  const SegmentId segment = cluster.add_segment(kExtentPages);
  *cluster.access(0, segment, 10, Access::Write, 1) = 1;
  *cluster.access(0, segment, 200, Access::Write, 2) = 2;
  bool saved = false;
  node.memory.on_deaths_asked = [&] { node.cache.save_writes([&] { saved = true; }); };
  cluster.leave(0);
  ASSERT_TRUE(cluster.run_until([&] { return saved; }));
  cluster.expel(0);
  EXPECT_EQ(cluster.load(1, segment, 200), 2);
}

}  // namespace
}  // namespace keyspan::pages
