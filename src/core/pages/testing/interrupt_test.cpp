// What goes back before a signal's handler starts.

#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

struct Interrupt : testing::Test {
  static constexpr PageIndex kPages = 600;

  explicit Interrupt(const CacheOptions& options = {.quiet = 10s}) : cluster(2, options) {
    for (PageIndex page = 0; page < kPages; ++page) cluster.store(1, segment, page, 7);
    cluster.save(1);
  }

  void begin_sweep(PageRange range, uint32_t process = 1) {
    memory.bound_to_write = range;
    cluster.access(0, segment, range.first, Access::Write, process);
    memory.bound_to_write = {};
    cluster.run_for(10ms);
  }

  void interrupt() {
    cluster.await([&](const auto& done) { cache.interrupt(1, 1, done); });
  }

  uint64_t writable() {
    uint64_t count = 0;
    for (PageIndex page = 0; page < kPages; ++page)
      count += cache.right(segment, page) == Access::Write ? 1 : 0;
    return count;
  }

  uint64_t lost_in_a_crash() {
    cluster.expel(0);
    return cluster.inspect(1).lost_pages;
  }

  TestCluster cluster;
  const SegmentId segment = cluster.add_segment(kPages);
  Cache& cache = cluster.nodes[0].cache;
  FakeMemory& memory = cluster.nodes[0].memory;
};

TEST_F(Interrupt, WithoutItACrashLosesTheProvenPages) {
  begin_sweep({0, kPages});
  EXPECT_GE(lost_in_a_crash(), kExtentPages);
}

TEST_F(Interrupt, TheShardsHaveTheProvenPagesWhenItEnds) {
  begin_sweep({0, kPages});
  interrupt();
  EXPECT_EQ(lost_in_a_crash(), 0);
}

TEST_F(Interrupt, RightsThatAreOnTheirWayGoBackToo) {
  memory.bound_to_write = {0, kPages};
  ASSERT_EQ(memory.touch(cache, 1, segment, 0, Access::Write), nullptr);
  interrupt();
  cluster.run_for(10ms);
  EXPECT_EQ(lost_in_a_crash(), 0);
}

TEST_F(Interrupt, SoDoesThePageOfAStoreThatHasNotRunYet) {
  ASSERT_EQ(memory.touch(cache, 1, segment, 0, Access::Write), nullptr);
  ASSERT_TRUE(cluster.run_until([&] { return writable() == 1; }));
  interrupt();
  EXPECT_EQ(lost_in_a_crash(), 0);
}

TEST_F(Interrupt, ItWaitsForRightsThatHadSetOutBefore) {
  begin_sweep({0, kPages});
  cache.interrupt(1, 2, [] {});
  interrupt();
  EXPECT_EQ(lost_in_a_crash(), 0);
}

TEST_F(Interrupt, AlsoIfADetachHadSentThem) {
  begin_sweep({0, kPages});
  cache.on_unmapped(1, cluster.add_segment(1));
  interrupt();
  EXPECT_EQ(lost_in_a_crash(), 0);
}

TEST_F(Interrupt, TheProofIsForgotten) {
  begin_sweep({0, kPages});
  interrupt();
  cluster.store(0, segment, 100, 8);
  cluster.run_for(10ms);
  EXPECT_EQ(writable(), 1);
}

TEST_F(Interrupt, OtherProcessesKeepTheirRights) {
  begin_sweep({0, 100});
  begin_sweep({300, 100}, 2);
  interrupt();
  EXPECT_EQ(writable(), 100);
}

TEST_F(Interrupt, PagesThatWereSurelyWrittenStay) {
  for (PageIndex page = 0; page < 50; ++page) cluster.store(0, segment, page * 7, 8);
  interrupt();
  EXPECT_EQ(writable(), 48);
}

struct NoProofs : Interrupt {
  NoProofs() : Interrupt({.quiet = 10s, .prove = false}) {}
};

TEST_F(NoProofs, ACrashLosesOnlyTheWrittenPage) {
  begin_sweep({0, kPages});
  EXPECT_EQ(lost_in_a_crash(), 1);
}

}  // namespace
}  // namespace keyspan::pages
