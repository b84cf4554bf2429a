// What turns at a lock, columns and the ends of runs cost, in strict segments.

#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

constexpr uint64_t kPages = 2048;

struct PageWaits : testing::Test {
  void write(size_t node, PageRange range, uint64_t value) {
    cluster.nodes[node].memory.bound_to_write = range;
    for (PageIndex page = range.first; page < range.end(); ++page) cluster.store(node, segment, page, value);
    cluster.nodes[node].memory.bound_to_write = {};
  }

  void operate(size_t node, SyncCall::Move move) {
    cluster.call(
        node,
        {.thread = 1, .process = 1, .object = 7, .key = 7, .semaphores = 1, .move = move, .releases = true},
        300us);
  }

  uint64_t total(uint64_t CacheStats::* counter) {
    uint64_t sum = 0;
    for (const TestCluster::Node& node : cluster.nodes) sum += node.cache.stats().*counter;
    return sum;
  }

  TestCluster cluster{4};
  SegmentId segment = cluster.add_segment(kPages);
};

TEST_F(PageWaits, RecordsThatPassBetweenNodesUnderLocksAreSeldomRecalled) {
  constexpr uint64_t kTurns = 1500;
  for (uint64_t turn = 1; turn <= kTurns; ++turn) {
    const size_t node = cluster.below(4);
    operate(node, SyncCall::Move::Take);
    write(node, {2 * cluster.below(kPages / 2), 2}, turn);
    operate(node, SyncCall::Move::Give);
  }
  EXPECT_LT(total(&CacheStats::pages_recalled), 2 * kTurns / 10);
}

TEST_F(PageWaits, ColumnsAreMappedInFewRanges) {
  write(0, {0, kPages}, 1);
  cluster.save(0);
  FakeMemory& memory = cluster.nodes[1].memory;
  for (uint64_t step = 1; step <= 2; ++step) {
    for (PageIndex page = 0; page < kPages; ++page) ASSERT_EQ(cluster.load(1, segment, page), step);
    if (step == 1) write(0, {0, kPages}, 2);
    cluster.save(0);
  }
  memory.ranges_mapped = 0;
  for (PageIndex page = 0; page < kPages; page += 6)
    ASSERT_EQ(*cluster.access(1, segment, page, Access::Read, 2), 2);
  EXPECT_LT(memory.ranges_mapped, kPages / 6 / 4);
}

TEST_F(PageWaits, ALostEndOfARunNeedsNoNewProof) {
  write(0, {10, 100}, 1);
  cluster.store(1, segment, 109, 2);
  Cache& cache = cluster.nodes[0].cache;
  EXPECT_FALSE(cache.wants_proof({segment, 109, Access::Write, 1}));
  write(1, {10, 20}, 2);
  EXPECT_TRUE(cache.wants_proof({segment, 10, Access::Write, 1}));
}

}  // namespace
}  // namespace keyspan::pages
