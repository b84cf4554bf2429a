#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

// Every worker has posted to every set with SEM_UNDO, and all end while their node is silent.
class ManyEnds : public testing::Test {
 protected:
  static constexpr ShardId kShards = 128;
  static constexpr size_t kWorkers = 3 * UndoQueue::kMostUnderWay / kShards;

  ManyEnds() {
    c.check_snapshots = false;
    std::map<ShardId, int32_t> by_home;
    for (int32_t key = 1; by_home.size() < kShards; ++key)
      by_home.try_emplace(shard_of_key(c.settings, Kind::Set, key), key);
    for (const auto& [home, key] : by_home) sets.push_back(make(c, Kind::Set, 1, key));
    std::vector<Thread*> workers;
    while (workers.size() < kWorkers) {
      workers.push_back(&c.spawn(1));
      for (const int32_t set : sets) {
        c.begin(*workers.back(), Operate{set, {{0, 1, SEM_UNDO}}});
        c.settle();
      }
    }
    c.node(1).silent = true;
    for (Thread* worker : workers) c.exit(*worker);
  }

  size_t under_way() {
    size_t count = 0;
    for (const auto& [shard, commands] : c.node(1).commands) count += commands.size();
    return count;
  }

  TestCluster c{TestCluster::few_shards(kShards)};
  std::vector<int32_t> sets;
};

TEST_F(ManyEnds, FewGoAtOnceAndNoCallOvertakesTheRest) {
  EXPECT_EQ(under_way(), UndoQueue::kMostUnderWay);
  const Thread& near = c.call(1, control(Kind::Set, sets.front(), GETVAL));
  c.node(1).silent = false;
  while (c.deliver()) ASSERT_LE(under_way(), UndoQueue::kMostUnderWay + 2);
  EXPECT_EQ(near.value(), 0);
  EXPECT_EQ(c.call(2, control(Kind::Set, sets.back(), GETVAL)).value(), 0);
}

TEST_F(ManyEnds, SilenceOnlySlowsThem) {
  c.node(1).caller.age();
  c.node(1).caller.age();
  EXPECT_EQ(under_way(), kWorkers * kShards);
}

}  // namespace
}  // namespace keyspan::sysv
