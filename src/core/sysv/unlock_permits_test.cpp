// Node 1 holds a lock with a permit, and is then cut off, so that the home cannot hear of its unlock.

#include "sysv/unlock_permits.h"

#include "sysv/test_cluster.h"

namespace keyspan::sysv {
namespace {

constexpr std::nullopt_t kBlocked = std::nullopt;
constexpr SemOp kLock{0, -1, SEM_UNDO};
constexpr SemOp kUnlock{0, +1, SEM_UNDO};

class UnlockPermit : public testing::Test {
 protected:
  UnlockPermit() {
    semctl(SETVAL, 1);
    for (const SemOp op : {kLock, kUnlock, kLock}) EXPECT_EQ(by_holder({op}), 0);
  }

  std::optional<int64_t> by_holder(absl::InlinedVector<SemOp, 4> ops) {
    c.begin(holder, Operate{set, std::move(ops)});
    c.settle();
    return holder.value();
  }
  std::optional<int64_t> unlock_unheard(SemOp unlock = kUnlock) {
    c.node(1).silent = true;
    return by_holder({unlock});
  }
  void heal() {
    c.node(1).silent = false;
    c.settle();
  }
  Thread& semop(absl::InlinedVector<SemOp, 4> ops) { return c.call(2, Operate{set, std::move(ops)}); }
  Thread& semctl(int command, int value = 0) { return c.call(0, control(Kind::Set, set, command, 0, value)); }

  TestCluster c{TestCluster::few_shards(1)};
  int32_t set = make(c, Kind::Set, 2);
  Thread& holder = c.spawn(1);
};

TEST_F(UnlockPermit, ReadsAndTryLocksSeeAnUnlockThatHasReturned) {
  ASSERT_EQ(unlock_unheard(), 0);
  Thread& value = semctl(GETVAL);
  Thread& zero = semop({{0, 0, IPC_NOWAIT}});
  Thread& attempt = semop({{0, -1, IPC_NOWAIT}});
  heal();
  EXPECT_EQ(value.value(), 1);
  EXPECT_EQ(zero.value(), -EAGAIN);
  EXPECT_EQ(attempt.value(), 0);
}

TEST_F(UnlockPermit, SetvalComesAfterIt) {
  ASSERT_EQ(unlock_unheard(), 0);
  semctl(SETVAL, 5);
  heal();
  EXPECT_EQ(semctl(GETVAL).value(), 5);
}

TEST_F(UnlockPermit, AnUnlockAfterARemovalFails) {
  EXPECT_EQ(semctl(IPC_RMID).value(), 0);
  EXPECT_EQ(by_holder({kUnlock}), -EINVAL);
}

TEST_F(UnlockPermit, AnUnlockAfterAPostToTheLimitFails) {
  EXPECT_EQ(semop({{0, kMaxSemaphoreValue, 0}}).value(), 0);
  EXPECT_EQ(by_holder({kUnlock}), -ERANGE);
}

TEST_F(UnlockPermit, AnUnlockWithOtherCredentialsIsChecked) {
  holder.subject.credentials.uid = holder.subject.credentials.gid = 7;
  EXPECT_EQ(by_holder({kUnlock}), -EACCES);
}

TEST_F(UnlockPermit, APostWithoutUndoWaits) { EXPECT_EQ(unlock_unheard({0, +1, 0}), kBlocked); }

TEST_F(UnlockPermit, AFrozenNodeWaits) {
  c.node(1).caller.set_frozen(true);
  EXPECT_EQ(unlock_unheard(), kBlocked);
}

TEST_F(UnlockPermit, ItsOwnNodeNeedsNoRecall) {
  const size_t before = c.commands_to[0];
  EXPECT_EQ(by_holder({kUnlock, {1, +1, 0}}), 0);
  EXPECT_EQ(c.commands_to[0] - before, 2);
  EXPECT_EQ(by_holder({kLock}), 0);
  EXPECT_EQ(unlock_unheard(), 0);
}

TEST_F(UnlockPermit, AnUnlockThatIsLostWithItsNodeIsMadeByTheUndo) {
  Thread& sleeper = semop({kLock});
  ASSERT_EQ(unlock_unheard(), 0);
  Thread& all = semctl(GETALL);
  EXPECT_EQ(semop({{1, +1, 0}}).value(), 0);
  c.set_standing(1, Standing::Expelled);
  c.settle();
  EXPECT_EQ(sleeper.value(), 0);
  EXPECT_EQ(all.value(), 0);
  EXPECT_EQ(semctl(GETVAL).value(), 0);
}

TEST_F(UnlockPermit, ASleeperThatIsSignalledAfterTheUnlockHasTheLock) {
  Thread& sleeper = semop({kLock});
  ASSERT_EQ(unlock_unheard(), 0);
  c.interrupt(sleeper, EINTR);
  c.settle();
  heal();
  EXPECT_EQ(sleeper.value(), 0);
}

TEST_F(UnlockPermit, ASleeperCatchesUpWithTheUnlockBeforeItIsKilled) {
  Thread& sleeper = semop({{0, -1, 0}});
  ASSERT_EQ(unlock_unheard(), 0);
  c.node(2).caller.catch_up(sleeper.call, [&] { c.exit(sleeper); });
  c.settle();
  heal();
  EXPECT_EQ(sleeper.value(), 0);
}

TEST_F(UnlockPermit, ALockThatIsHandedOverComesWithOne) {
  Thread& next = semop({kLock});
  EXPECT_EQ(by_holder({kUnlock}), 0);
  c.node(2).silent = true;
  c.begin(next, Operate{set, {kUnlock}});
  c.settle();
  EXPECT_EQ(next.value(), 0);
}

TEST_F(UnlockPermit, NoneIsIssuedForAWhileAfterARecall) {
  semctl(GETVAL);
  for (uint32_t take = 0; take <= IssuedPermits::kPauseAfterRecall; ++take) {
    ASSERT_EQ(unlock_unheard(), kBlocked);
    heal();
    by_holder({kLock});
  }
  EXPECT_EQ(unlock_unheard(), 0);
}

}  // namespace
}  // namespace keyspan::sysv
