#include <cstdlib>

#include "pages/testing/test_crowd.h"

namespace keyspan::pages {
namespace {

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

TEST_F(Pinning, ThreadsInABurstTakeThePageInTurn) {
  start_all({.gap = 0us, .write_percent = 100});
  cluster_.run_for(200ms);
  const auto begun = [&] { return crowd_.counters[0].begun; };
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

TEST_F(Pinning, ThreadsThatWorkBetweenAccessesFetchNothing) {
  start_all({.gap = 400us, .pages = 4, .write_percent = 100});
  EXPECT_EQ(crowd_.growth(&CacheStats::misses, 1s), 0);
}

class Walking : public Pinning, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(UpAndDown, Walking, testing::Values(4, -4));

TEST_P(Walking, FetchesEachArrayAndACrashLosesNoReleasedWrite) {
  start_all({.pages = 3, .write_percent = 100});
  crowd_.stop();
  const CacheStats& stats = cluster_.nodes[0].cache.stats();
  const CacheStats before = stats;
  crowd_.start(0, {.gap = 0us, .pages = 3, .write_percent = 100, .stride = GetParam()});
  ASSERT_TRUE(cluster_.run_until([&] { return stats.moves == before.moves + 3; }));
  EXPECT_GT(stats.remote_execs, before.remote_execs);
  EXPECT_LE(stats.remote_execs - before.remote_execs, 3 * 4);

  crowd_.stop();
  cluster_.save(0);
  cluster_.expel(0);
  crowd_.start(1, {.pages = 3});
  cluster_.run_for(100ms);
  crowd_.stop();
  EXPECT_EQ(crowd_.bus_errors, 0);
  for (const auto& [page, counter] : crowd_.counters) EXPECT_EQ(counter.reached, counter.begun);
}

TEST_F(Pinning, ThreadsThatWorkBetweenElementsDoNotWalk) {
  start_all({.gap = 4ms, .write_percent = 100, .stride = 4});
  EXPECT_EQ(crowd_.growth(&CacheStats::misses, 1s), 0);
}

TEST_F(Pinning, APageThatMostVisitorsMustFetchIsLeftAloneForLong) {
  start_all({.write_percent = 100, .unfit_percent = 80});
  cluster_.run_for(400ms);
  EXPECT_EQ(crowd_.growth(&CacheStats::remote_execs, 1500ms), 0);
}

TEST_F(Pinning, ARemoteExecDoesNotQueueBehindBursts) {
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

// Waits for the word at offset 8 to reach `turn`, and then adds one to it.
RemoteExecution wait_for_turn(uint64_t turn) {
  using enum x86::Operation;
  using Kind = x86::Operand::Kind;
  const x86::Operand word{Kind::Memory, 0, 8};
  return {{{.operation = Compare,
            .target = word,
            .source = {Kind::Register, x86::kRax, 8},
            .displacement = 8,
            .length = 1,
            .next = 1},
           {.operation = JumpIf, .condition = 5, .immediate = -2, .length = 1, .next = 2, .taken = 0},
           {.operation = Increment, .target = word, .displacement = 8, .length = 1}},
          {.general = {turn}}};
}

class Parking : public Pinning {
 protected:
  void SetUp() override {
    for (size_t node = 0; node < 3; ++node) crowd_.start(node, {});
    cluster_.run_for(100ms);
    for (size_t node = 3; node < 6; ++node) {
      cluster_.nodes[node].memory.on_end_remote_exec = [this, node](const Fault&, const auto& registers) {
        (registers.value_or(x86::Registers{}).rip == 3 ? served_ : turned_back_).insert(node);
      };
    }
  }

  void wait(size_t node, uint64_t turn) {
    cluster_.nodes[node].cache.exec_remotely({crowd_.segment, 0, Access::Write, 1000}, wait_for_turn(turn));
    cluster_.run_for(1ms);
  }

  std::set<size_t> served_;
  std::set<size_t> turned_back_;
};

TEST_F(Parking, TheLongestWaiterGoesFirstAndTheOtherIsLetGoInTime) {
  wait(4, 1);
  wait(3, 1);
  EXPECT_TRUE(served_.empty() && turned_back_.empty());
  wait(5, 0);
  EXPECT_EQ(served_, std::set<size_t>({4, 5}));
  cluster_.run_for(kLongestPark);
  EXPECT_EQ(turned_back_, std::set<size_t>{3});
}

TEST_F(Parking, AWaiterThatComesAgainKeepsItsPlace) {
  wait(4, 1);
  cluster_.run_for(kLongestPark);
  wait(3, 1);
  wait(4, 1);
  wait(5, 0);
  EXPECT_EQ(served_, std::set<size_t>({4, 5}));
}

TEST_F(Parking, NeitherAKilledThreadNorASuspectIsGivenTheLock) {
  wait(3, 1);
  wait(4, 1);
  cluster_.nodes[3].cache.cancel_remote_exec(1000);
  cluster_.set_standing(4, Standing::Suspected);
  cluster_.run_for(1ms);
  wait(5, 0);
  EXPECT_EQ(served_, std::set<size_t>{5});
  EXPECT_EQ(turned_back_.size(), 2);
}

TEST_F(Parking, AWaiterSeesAnUnlockThatItsHolderTakesBackAtOnce) {
  using enum x86::Operation;
  const x86::Operand word{x86::Operand::Kind::Memory, 0, 8};
  wait(3, 1);
  cluster_.nodes[4].cache.exec_remotely(
      {crowd_.segment, 0, Access::Write, 1000},
      {{{.operation = Increment, .target = word, .displacement = 8, .length = 1, .next = 1},
        {.operation = Decrement, .target = word, .displacement = 8, .length = 1}}});
  cluster_.run_for(1ms);
  EXPECT_EQ(served_, std::set<size_t>{3});
}

TEST_F(Parking, AKilledThreadDoesNotWaitForAPageThatIsHeldElsewhere) {
  FakeMemory& holder = cluster_.nodes[5].memory;
  holder.on_begin_remote_exec = nullptr;
  ASSERT_NE(cluster_.access(5, crowd_.segment, 0, Access::Write, 1000), nullptr);
  holder.set_io_hold(crowd_.segment, 0, FakeMemory::IoHold::Held);
  wait(3, 0);
  EXPECT_TRUE(turned_back_.empty());
  cluster_.nodes[3].cache.cancel_remote_exec(1000);
  cluster_.run_for(1ms);
  EXPECT_EQ(turned_back_, std::set<size_t>{3});
}

// The same, but each lap loads the turn from a variable at the address 0x2000.
RemoteExecution wait_for_turn_in_variable(uint8_t turn) {
  RemoteExecution execution = wait_for_turn(turn);
  execution.program[1].taken = 3;
  execution.program.push_back({.operation = x86::Operation::Move,
                               .target = execution.program[0].source,
                               .source = execution.program[0].target,
                               .displacement = 0x2000,
                               .next = 0});
  execution.variables = {{0x2000, {turn, 0, 0, 0, 0, 0, 0, 0}}};
  return execution;
}

class ParkingWithVariables : public Parking {
 protected:
  void wait_with_variable(size_t node, uint8_t turn) {
    cluster_.nodes[node].cache.exec_remotely({crowd_.segment, 0, Access::Write, 1000},
                                             wait_for_turn_in_variable(turn));
    cluster_.run_for(1ms);
  }
};

TEST_F(ParkingWithVariables, AWaiterIsLetGoToLoadItsVariableAndKeepsItsPlace) {
  wait_with_variable(4, 1);
  EXPECT_TRUE(turned_back_.empty());
  wait(5, 0);
  EXPECT_EQ(turned_back_, std::set<size_t>{4});
  wait(3, 1);
  EXPECT_EQ(served_, std::set<size_t>{5});
  wait_with_variable(4, 1);
  EXPECT_EQ(served_, std::set<size_t>({4, 5}));
}

TEST_F(ParkingWithVariables, AWaiterThatDoesNotComeBackLosesItsTurn) {
  wait_with_variable(4, 1);
  wait(5, 0);
  cluster_.run_for(kLongestPark);
  wait(3, 1);
  EXPECT_EQ(served_, std::set<size_t>({3, 5}));
}

TEST_F(Parking, AnExecutionThatWasHeldUpChangesNothing) {
  crowd_.stop();
  const Duration usual = std::exchange(cluster_.least_delay, kLongestExecution);
  wait(3, 0);
  cluster_.least_delay = usual;
  cluster_.run_for(1ms);
  for (size_t node = 0; node < 3; ++node) crowd_.start(node, {});
  cluster_.run_for(kLongestExecution);
  EXPECT_TRUE(cluster_.inspect(0).hot.at(0).pinned);
  EXPECT_TRUE(served_.empty());
  EXPECT_EQ(turned_back_, std::set<size_t>{3});
}

TEST_F(Parking, ANewHeadRunsNoExecutionThatWasTimedByTheOldOne) {
  wait(3, 1);
  ++cluster_.epoch;
  wait(4, 0);
  EXPECT_TRUE(served_.empty());
  EXPECT_GT(crowd_.growth(&CacheStats::remote_execs, 20ms), 20);
}

// Threads come and go with new habits, so that pages change mode, while nodes are expelled, suspected and
// detached. KEYSPAN_SEEDS sets how many seeds run.
TEST(RandomPinning, EveryAccessSeesTheOneTrueMemory) {
  const char* wanted = std::getenv("KEYSPAN_SEEDS");
  uint64_t remote_execs = 0;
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
      cluster.run_for(Duration(cluster.below(round % 8 == 0 ? 100'000'000 : 10'000'000)));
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
}

}  // namespace
}  // namespace keyspan::pages
