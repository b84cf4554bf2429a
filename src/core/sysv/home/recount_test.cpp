#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

class Recounts : public testing::Test {
 protected:
  void declare(int node, Standing standing) {
    c.set_standing(node, standing);
    c.settle();
  }

  void let_answer_once(int silent_node, ShardId home) {
    TestCluster::Node& witness = c.node(silent_node);
    const Ticket before = c.commands_to[home];
    witness.silent = false;
    witness.caller.on_notice(home, witness.notices.at(home).front());
    witness.notices.erase(home);
    while (c.commands_to[home] == before) ASSERT_TRUE(c.deliver());
    witness.silent = true;
    c.settle();
  }

  TestCluster c;
};

TEST_F(Recounts, AnEndDoesNotWaitForItsCallsRecount) {
  const int32_t segment = make(c, Kind::Segment, 1);
  c.call(1, Attach{segment});
  c.node(1).silent = true;
  Thread& asker = c.call(2, control(Kind::Segment, segment, IPC_STAT));
  EXPECT_EQ(asker.value(), kBlocked);
  c.exit(asker);
  c.settle();
  EXPECT_TRUE(c.node(2).caller.settled());
}

TEST_F(Recounts, OneLiveSharerVouchesForARemovedSegment) {
  const int32_t segment = make(c, Kind::Segment, 1);
  c.call(1, Attach{segment});
  c.call(2, Attach{segment});
  c.call(0, control(Kind::Segment, segment, IPC_RMID));
  c.node(1).silent = true;
  Thread& remover = c.call(3, control(Kind::Segment, segment, IPC_RMID));
  Thread& attacher = c.call(3, Attach{segment});
  declare(1, Standing::Suspected);
  EXPECT_EQ(remover.value(), 0);
  EXPECT_EQ(attacher.value(), 0);
}

TEST_F(Recounts, ACallOnASegmentIsRecountedAsOftenAsForksOvertakeIt) {
  constexpr int kForks = 18;
  const int32_t segment = make(c, Kind::Segment, 1);
  for (const int node : {1, 2}) c.call(node, Attach{segment});
  c.node(1).silent = true;
  Thread& asker = c.call(0, control(Kind::Segment, segment, IPC_STAT));
  for (int i = 0; i < kForks; ++i) {
    c.call(2, CountMappings{segment, +1});
    let_answer_once(1, shard_of_id(c.settings, segment));
    ASSERT_EQ(asker.value(), kBlocked);
  }
  Thread& attacher = c.call(3, Attach{segment});
  EXPECT_EQ(attacher.value(), kBlocked);
  c.call(1, CountMappings{segment, -1});
  c.node(1).silent = false;
  c.settle();
  ASSERT_EQ(asker.value(), 0);
  EXPECT_EQ(attacher.value(), 0);
}

TEST_F(Recounts, AProcessThatForksWheneverItCanDoesNotKeepACallWaiting) {
  const int32_t segment = make(c, Kind::Segment, 1);
  for (const int node : {1, 2}) c.call(node, Attach{segment});
  c.node(1).silent = true;
  const Thread& asker = c.call(0, control(Kind::Segment, segment, IPC_STAT));
  const Thread* fork = nullptr;
  for (int round = 0; round < 5 && asker.value() == kBlocked; ++round) {
    if (fork == nullptr || fork->value() != kBlocked) fork = &c.call(2, CountMappings{segment, +1});
    let_answer_once(1, shard_of_id(c.settings, segment));
  }
  EXPECT_EQ(asker.value(), 0);
  EXPECT_EQ(fork->value(), 0);
}

TEST_F(Recounts, AnAttachPassesACallThatForksKeepOvertaking) {
  const int32_t segment = make(c, Kind::Segment, 1);
  for (const int node : {1, 2}) c.call(node, Attach{segment});
  c.node(1).silent = true;
  c.call(0, control(Kind::Segment, segment, IPC_STAT));
  const auto fork_in_each_round = [&] {
    for (int round = 0; round < 4; ++round) {
      c.call(2, CountMappings{segment, +1});
      let_answer_once(1, shard_of_id(c.settings, segment));
    }
  };
  fork_in_each_round();
  const Thread& attacher = c.call(3, Attach{segment});
  fork_in_each_round();
  EXPECT_EQ(attacher.value(), 0);
}

TEST_F(Recounts, ACallThatSharesARoundTakesNoCountFromBeforeItCame) {
  const int32_t segment = make(c, Kind::Segment, 1);
  for (const int node : {1, 2}) c.call(node, Attach{segment});
  c.node(1).silent = true;
  const Thread& early = c.call(0, control(Kind::Segment, segment, IPC_STAT));
  c.node(2).silent = true;
  const Thread& late = c.call(3, control(Kind::Segment, segment, IPC_STAT));
  c.node(1).silent = false;
  c.settle();
  EXPECT_EQ(early.value(), 0);
  EXPECT_EQ(late.value(), kBlocked);
  c.node(2).silent = false;
  c.settle();
  EXPECT_EQ(late.value(), 0);
}

TEST_F(Recounts, ASharedRoundOutlivesTheCallsThatBeganIt) {
  const int32_t segment = make(c, Kind::Segment, 1);
  c.call(1, Attach{segment});
  c.node(1).silent = true;
  Thread& first = c.call(0, control(Kind::Segment, segment, IPC_STAT));
  c.call(2, control(Kind::Segment, segment, IPC_STAT));
  const Thread& last = c.call(3, control(Kind::Segment, segment, IPC_STAT));
  c.exit(first);
  declare(2, Standing::Expelled);
  EXPECT_EQ(last.value(), kBlocked);
  c.node(1).silent = false;
  c.settle();
  EXPECT_EQ(last.value(), 0);
}

TEST_F(Recounts, AnAttachAsksNobody) {
  const int32_t segment = make(c, Kind::Segment, 1);
  const size_t before = c.notices_sent;
  for (const int node : {0, 1, 2, 3}) EXPECT_EQ(c.call(node, Attach{segment}).value(), 0);
  EXPECT_EQ(c.notices_sent - before, 4);
}

}  // namespace
}  // namespace keyspan::sysv
