// What turns at a lock, columns and the ends of runs cost, in strict segments.

#include "pages/testing/test_cluster.h"
#include "pages/testing/test_executions.h"

namespace keyspan::pages {
namespace {

constexpr uint64_t kWaitPages = 2048;

struct PageWaits : testing::Test {
  void write(size_t node, PageRange range, uint64_t value) {
    cluster.nodes[node].memory.bound_to_write = range;
    for (PageIndex page = range.first; page < range.end(); ++page) cluster.store(node, segment, page, value);
    cluster.nodes[node].memory.bound_to_write = {};
  }

  void operate(size_t node, SyncCall::Move move) {
    cluster.call(node, {.thread = 1, .process = 1, .object = 7, .key = 7, .move = move, .releases = true},
                 300us);
  }

  uint64_t total(uint64_t CacheStats::* counter) {
    uint64_t sum = 0;
    for (const TestCluster::Node& node : cluster.nodes) sum += node.cache.stats().*counter;
    return sum;
  }

  TestCluster cluster{4};
  SegmentId segment = cluster.add_segment(kWaitPages);
};

TEST_F(PageWaits, RecordsThatPassBetweenNodesUnderLocksAreSeldomRecalled) {
  constexpr uint64_t kTurns = 1500;
  for (uint64_t turn = 1; turn <= kTurns; ++turn) {
    const size_t node = cluster.below(4);
    operate(node, SyncCall::Move::Take);
    write(node, {2 * cluster.below(kWaitPages / 2), 2}, turn);
    operate(node, SyncCall::Move::Give);
  }
  EXPECT_LT(total(&CacheStats::pages_recalled), 2 * kTurns / 10);
}

TEST_F(PageWaits, ColumnsAreMappedInFewRanges) {
  write(0, {0, kWaitPages}, 1);
  cluster.save(0);
  FakeMemory& memory = cluster.nodes[1].memory;
  for (uint64_t step = 1; step <= 2; ++step) {
    for (PageIndex page = 0; page < kWaitPages; ++page) ASSERT_EQ(cluster.load(1, segment, page), step);
    if (step == 1) write(0, {0, kWaitPages}, 2);
    cluster.save(0);
  }
  memory.ranges_mapped = 0;
  for (PageIndex page = 0; page < kWaitPages; page += 6)
    ASSERT_EQ(*cluster.access(1, segment, page, Access::Read, 2), 2);
  EXPECT_LT(memory.ranges_mapped, kWaitPages / 6 / 4);
}

TEST_F(PageWaits, ALostEndOfARunNeedsNoNewProof) {
  write(0, {10, 100}, 1);
  cluster.store(1, segment, 109, 2);
  Cache& cache = cluster.nodes[0].cache;
  EXPECT_FALSE(cache.wants_proof({segment, 109, Access::Write, 1}));
  write(1, {10, 20}, 2);
  EXPECT_TRUE(cache.wants_proof({segment, 10, Access::Write, 1}));
}

// Adds to counters, at their shard whenever the cache chooses that.
struct Counting : PageWaits {
  Counting() {
    for (TestCluster::Node& node : cluster.nodes) {
      node.memory.on_begin_remote_exec = [this, &node](const Fault& fault) {
        cluster.at(cluster.now(), [this, &node, fault] { node.cache.exec_remotely(fault, execution); });
      };
      node.memory.on_end_remote_exec = [this](const Fault&, const auto& registers) { result = registers; };
    }
  }

  void add(size_t index, PageIndex page, uint64_t amount) {
    TestCluster::Node& node = cluster.nodes[index];
    execution = fetch_and_add(0, amount);
    for (result.reset(); !result;) {
      if (char* bytes =
              node.memory.touch(node.cache, 1, segment, page, amount == 0 ? Access::Read : Access::Write))
        result = run_here(execution, bytes);
      ASSERT_TRUE(cluster.run_until([&] { return node.memory.state(1) == FakeMemory::State::Running; }));
    }
    ASSERT_EQ(result->general[0], std::exchange(counts[page], counts[page] + amount));
  }

  // Returns the commands for each.
  double take_turns(unsigned turns, size_t nodes, unsigned additions = 1) {
    const size_t before = cluster.commands_sent;
    for (unsigned turn = 0; turn < turns; ++turn) {
      const size_t node = cluster.below(nodes);
      const PageIndex page = 5 * cluster.below(40);
      operate(node, SyncCall::Move::Take);
      for (unsigned i = 0; i < additions; ++i) add(node, page, 1);
      operate(node, SyncCall::Move::Give);
    }
    return static_cast<double>(cluster.commands_sent - before) / turns;
  }

  RemoteExecution execution;
  std::optional<x86::Registers> result;
  std::map<PageIndex, uint64_t> counts;
};

TEST_F(Counting, AShortSectionTakesOneTripAndPutsNothingAtRisk) {
  take_turns(200, 4);
  EXPECT_LT(take_turns(500, 4), 1.1);
  operate(3, SyncCall::Move::Take);
  add(3, 0, 1);
  cluster.expel(3);
  add(0, 0, 0);
}

TEST_F(Counting, ALongSectionSoonStopsTryingItsShard) {
  take_turns(200, 4);
  const uint64_t before = total(&CacheStats::remote_execs);
  take_turns(2000, 4, 10);
  EXPECT_LT(total(&CacheStats::remote_execs) - before, 100);
}

TEST_F(Counting, TheLastUserOfALockFetchesItsPagesAgain) {
  take_turns(200, 4);
  take_turns(400, 1);
  const uint64_t before = total(&CacheStats::remote_execs);
  take_turns(100, 1);
  EXPECT_EQ(total(&CacheStats::remote_execs), before);
}

TEST_F(Counting, ASuspectFetchesItsPages) {
  take_turns(200, 4);
  cluster.set_standing(0, Standing::Suspected);
  operate(0, SyncCall::Move::Take);
  add(0, 0, 1);
  EXPECT_EQ(cluster.nodes[0].cache.right(segment, 0), Access::Write);
}

TEST_F(Counting, APinnedPageThatIsMostlyLoadedIsCopied) {
  for (size_t turn = 0; turn < 200; ++turn) add(turn % 4, 0, 1);
  ASSERT_TRUE(cluster.inspect(0).hot.at(0).pinned);
  const uint64_t before = total(&CacheStats::faults);
  const uint64_t misses = total(&CacheStats::misses);
  for (size_t turn = 0; turn < 100; ++turn) {
    add(turn % 4, 0, 1);
    for (size_t load = 0; load < 24; ++load) add(load % 4, 0, 0);
  }
  EXPECT_LT(total(&CacheStats::faults) - before, 100 * 7);
  EXPECT_LT(total(&CacheStats::misses) - misses, 100 * 3) << "the writer's copy comes back unasked";
  EXPECT_TRUE(cluster.inspect(0).hot.at(0).pinned);
}

}  // namespace
}  // namespace keyspan::pages
