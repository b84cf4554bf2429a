// Node 1 arrives last at a barrier, and is then cut off, so that the home cannot hear of its wait.

#include "sysv/zero_permits.h"

#include "sysv/test_cluster.h"

namespace keyspan::sysv {
namespace {

constexpr std::nullopt_t kBlocked = std::nullopt;
constexpr SemOp kTake{0, -1};
constexpr SemOp kWait{0, 0};

class ZeroPermitTest : public testing::Test {
 protected:
  ZeroPermitTest() {
    arrive();
    EXPECT_EQ(by(last, kWait), 0);
    arrive();
  }

  void arrive() {
    semctl(SETVAL, 2);
    EXPECT_EQ(by(first, kTake), 0);
    EXPECT_EQ(by(first, kWait), kBlocked);
    EXPECT_EQ(by(last, kTake), 0);
    EXPECT_EQ(first.value(), 0);
  }
  std::optional<int64_t> by(Thread& thread, SemOp op) {
    c.begin(thread, Operate{set, {op}});
    c.settle();
    return thread.value();
  }
  std::optional<int64_t> wait_unheard() {
    c.node(1).silent = true;
    return by(last, kWait);
  }
  void heal() {
    c.node(1).silent = false;
    c.settle();
  }
  Thread& semop(absl::InlinedVector<SemOp, 4> ops) { return c.call(2, Operate{set, std::move(ops)}); }
  Thread& semctl(int command, int value = 0) { return c.call(0, control(Kind::Set, set, command, 0, value)); }

  TestCluster c{TestCluster::few_shards(1)};
  int32_t set = make(c, Kind::Set, 2);
  Thread& first = c.spawn(3);
  Thread& last = c.spawn(1);
};

TEST_F(ZeroPermitTest, GetpidSeesAWaitThatHasReturned) {
  ASSERT_EQ(wait_unheard(), 0);
  Thread& pid = semctl(GETPID);
  EXPECT_EQ(semctl(GETVAL).value(), 0);
  heal();
  EXPECT_EQ(pid.value(), last.subject.pid);
}

TEST_F(ZeroPermitTest, ALaterWaitFromAnotherNodeGivesTheLastPid) {
  ASSERT_EQ(wait_unheard(), 0);
  Thread& later = semop({kWait});
  heal();
  EXPECT_EQ(semctl(GETPID).value(), later.subject.pid);
}

TEST_F(ZeroPermitTest, AWaitAfterAPostSleeps) {
  EXPECT_EQ(semop({{0, 1}}).value(), 0);
  EXPECT_EQ(by(last, kWait), kBlocked);
}

TEST_F(ZeroPermitTest, AWaitAfterARemovalFails) {
  EXPECT_EQ(semctl(IPC_RMID).value(), 0);
  EXPECT_EQ(by(last, kWait), -EINVAL);
}

TEST_F(ZeroPermitTest, AnotherUsersWaitIsChecked) {
  last.subject.credentials = {.uid = 7, .gid = 7};
  EXPECT_EQ(by(last, kWait), -EACCES);
}

TEST_F(ZeroPermitTest, AWaitFromAnotherKeySpaceIsChecked) {
  ++last.subject.credentials.space;
  EXPECT_EQ(by(last, kWait), -EINVAL);
}

TEST_F(ZeroPermitTest, AFrozenNodeDoesNotUseIt) {
  c.node(1).caller.set_frozen(true);
  EXPECT_EQ(wait_unheard(), kBlocked);
}

TEST_F(ZeroPermitTest, ItEndsWithTheWaitsThatItExpects) {
  ASSERT_EQ(by(last, kWait), 0);
  c.node(1).silent = true;
  EXPECT_EQ(semop({{0, 1}}).value(), 0);
}

TEST_F(ZeroPermitTest, ItEndsWithItsNode) {
  c.node(1).silent = true;
  Thread& post = semop({{0, 1}});
  EXPECT_EQ(post.value(), kBlocked);
  EXPECT_EQ(semop({{1, 1}}).value(), 0);
  c.set_standing(1, Standing::Expelled);
  c.settle();
  EXPECT_EQ(post.value(), 0);
}

TEST_F(ZeroPermitTest, NoneIsGivenWhileASleeperCouldRaiseTheSemaphore) {
  ASSERT_EQ(by(last, kWait), 0);
  semop({{1, -1}, {0, 1}});
  arrive();
  EXPECT_EQ(semop({{1, 1}}).value(), 0);
  EXPECT_EQ(by(last, kWait), kBlocked);
}

TEST_F(ZeroPermitTest, NoneIsGivenWhileAnUndoCould) {
  ASSERT_EQ(by(last, kWait), 0);
  semctl(SETVAL, 2);
  ASSERT_EQ(by(first, {0, -1, SEM_UNDO}), 0);
  ASSERT_EQ(by(first, kWait), kBlocked);
  ASSERT_EQ(by(last, kTake), 0);
  c.exit(first);
  c.settle();
  EXPECT_EQ(by(last, kWait), kBlocked);
}

TEST_F(ZeroPermitTest, NoneIsGivenAfterARoundInWhichATakerDidNotWait) {
  arrive();
  EXPECT_EQ(wait_unheard(), kBlocked);
}

TEST_F(ZeroPermitTest, ItComesWhenTheOtherNodesHaveWaitedAndEndsAWaitUnderWay) {
  ASSERT_EQ(by(last, kWait), 0);
  semctl(SETVAL, 2);
  ASSERT_EQ(by(first, kTake), 0);
  ASSERT_EQ(by(last, kTake), 0);
  ASSERT_EQ(wait_unheard(), kBlocked);
  ASSERT_EQ(by(first, kWait), 0);
  c.node(1).commands.clear();
  c.node(1).silent = false;
  ASSERT_TRUE(c.deliver() && c.deliver());
  EXPECT_EQ(last.value(), 0);
}

}  // namespace
}  // namespace keyspan::sysv
