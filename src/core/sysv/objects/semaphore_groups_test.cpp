// A firm offer to a silent node holds up only the calls that could see it. Node 1 is that node.

#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

class LockInDoubt : public testing::Test {
 protected:
  // Semaphore 0 goes to node 1, which never answers. The others are at 0.
  LockInDoubt() {
    semop(1, {{0, -1, SEM_UNDO}});
    c.node(1).silent = true;
    semop(0, {{0, +1, 0}});
    declare(Standing::Suspected);
  }

  Thread& semop(int node, absl::InlinedVector<SemOp, 4> ops) {
    return c.call(node, Operate{set, std::move(ops)});
  }
  std::optional<int64_t> value(int number) {
    return c.call(0, control(Kind::Set, set, GETVAL, number)).value();
  }
  void declare(Standing standing) {
    c.set_standing(1, standing);
    c.settle();
  }

  TestCluster c;
  int32_t set = make(c, Kind::Set, 4);
};

TEST_F(LockInDoubt, AnotherLockIsHandedOn) {
  Thread& behind = semop(2, {{0, -1, SEM_UNDO}});
  Thread& first = semop(2, {{1, -1, SEM_UNDO}});
  Thread& second = semop(3, {{1, -1, SEM_UNDO}});
  EXPECT_EQ(semop(0, {{1, -1, IPC_NOWAIT}}).value(), -EAGAIN);
  semop(0, {{1, +1, 0}});
  EXPECT_EQ(first.value(), 0);
  EXPECT_EQ(second.value(), kBlocked);
  c.exit(first);
  c.settle();
  EXPECT_EQ(second.value(), 0);
  EXPECT_EQ(value(1), 0);
  EXPECT_EQ(value(0), kBlocked);
  EXPECT_EQ(behind.value(), kBlocked);
  declare(Standing::Expelled);
  EXPECT_EQ(behind.value(), 0);
}

TEST_F(LockInDoubt, AnotherLocksWaiterTimesOut) {
  Thread& waiter = semop(2, {{1, -1, 0}, {2, -1, 0}});
  c.interrupt(waiter, EAGAIN);
  c.settle();
  EXPECT_EQ(waiter.value(), -EAGAIN);
}

TEST_F(LockInDoubt, PostToTwoGroupsSurvivesTheLapseOnce) {
  semop(3, {{3, +9, 0}, {3, -1, SEM_UNDO}});
  for (int i = 0; i < 50; ++i) semop(2, {{3, +1, 0}});  // a busy set asks nobody for the last pid's sake
  Thread& waiter = semop(2, {{1, -1, 0}});
  EXPECT_EQ(semop(0, {{0, +1, 0}, {1, +2, 0}}).value(), 0);
  EXPECT_EQ(waiter.value(), 0);
  declare(Standing::Expelled);
  EXPECT_EQ(value(0), 2);
  EXPECT_EQ(value(1), 1);
}

TEST_F(LockInDoubt, CallOnTheWholeSetIsNotStarved) {
  Thread& whole = c.call(0, control(Kind::Set, set, GETALL));
  Thread& later = semop(2, {{1, -1, 0}});
  semop(0, {{1, +1, 0}});
  declare(Standing::Expelled);
  EXPECT_EQ(later.value(), 0);
  ASSERT_EQ(whole.value(), 0);
  EXPECT_EQ((read_as<std::array<uint16_t, 4>>(whole.result->data)), (std::array<uint16_t, 4>{1, 1, 0, 0}));
}

}  // namespace
}  // namespace keyspan::sysv
