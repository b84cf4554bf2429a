// What becomes of a call whose thread stops or dies, wherever the call is at that moment.

#include "sysv/test_cluster.h"

namespace keyspan::sysv {
namespace {

class Withdrawal : public testing::Test {
 protected:
  Thread& semop(int node, int16_t change, int16_t flags = 0) {
    return c.call(node, Operate{set, {{0, change, flags}}});
  }
  int64_t value() { return c.call(0, control(Kind::Set, set, GETVAL)).value().value(); }

  // Stops the thread and lets everything finish. True if it is to call again, rather than see EINTR.
  bool restarts_after_stop(Thread& thread) {
    EXPECT_FALSE(thread.result);
    thread.running = false;
    c.node(thread.node).caller.withdraw(thread.call);
    c.settle();
    for (const auto& saved : c.node(thread.node).saves) saved();
    c.node(1).silent = false;
    c.settle();
    EXPECT_EQ(thread.value(), -EINTR);
    return thread.result && thread.result->restarts;
  }

  TestCluster c;
  int32_t set = make(c, Kind::Set, 1);
  int32_t queue = make(c, Kind::Queue, 0);
};

TEST_F(Withdrawal, ABlockedSemopFails) { EXPECT_FALSE(restarts_after_stop(semop(2, -1))); }

TEST_F(Withdrawal, APostThatWaitsForItsSaveRestarts) {
  c.node(2).saving = Saving::First;
  EXPECT_TRUE(restarts_after_stop(semop(2, +1)));
  EXPECT_EQ(value(), 0);
}

TEST_F(Withdrawal, ASendThatWaitsForItsSaveRestarts) {
  c.node(2).saving = Saving::First;
  EXPECT_TRUE(restarts_after_stop(c.call(2, Send{queue, 1, Bytes("a"), 0})));
}

TEST_F(Withdrawal, ATryLockThatWaitsForAWitnessRestarts) {
  semop(0, +1);
  semop(1, -1, SEM_UNDO);
  c.node(1).silent = true;
  EXPECT_TRUE(restarts_after_stop(semop(2, -1, IPC_NOWAIT)));
}

TEST_F(Withdrawal, ATryLockThatWaitsBehindAnOfferRestarts) {
  semop(1, -1);
  c.node(1).silent = true;
  semop(0, +1);
  EXPECT_TRUE(restarts_after_stop(semop(2, -1, IPC_NOWAIT)));
}

TEST_F(Withdrawal, ASleeperThatWasPassedOverRestarts) {
  Thread& sleeper = semop(2, -1);
  c.set_standing(2, Standing::Suspected);
  semop(0, +1);
  EXPECT_TRUE(restarts_after_stop(sleeper));
  EXPECT_EQ(value(), 1);
}

TEST_F(Withdrawal, AReceiveThatArrivesAfterItsThreadsEndTakesNothing) {
  for (const int flags : {0, IPC_NOWAIT}) {
    c.node(1).silent = true;
    c.vanish(c.call(1, Receive{queue, 0, 9, flags}));
    c.call(0, Send{queue, 1, Bytes("later"), 0});
    c.node(1).silent = false;
    c.settle();
    ASSERT_EQ(c.call(2, Receive{queue, 0, 9, IPC_NOWAIT}).value(), 5);
  }
}

}  // namespace
}  // namespace keyspan::sysv
