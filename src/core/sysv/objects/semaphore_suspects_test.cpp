// What waits for a holder whose end may be known before its undo comes. twin_test.cpp checks the answers.

#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

class Suspects : public testing::Test {
 protected:
  Thread& semop(int node, int16_t change, int16_t flags = SEM_UNDO) {
    return c.call(node, Operate{set, {{0, change, flags}}});
  }
  void semop(Thread& thread, int16_t change) {
    c.begin(thread, Operate{set, {{0, change, SEM_UNDO}}});
    c.settle();
  }
  Thread& semctl(int command, int value = 0) { return c.call(0, control(Kind::Set, set, command, 0, value)); }
  size_t commands() { return c.commands_to[shard_of_id(c.settings, set)]; }
  void declare(int node, Standing standing) {
    c.set_standing(node, standing);
    c.settle();
  }

  void crash(int node) {
    c.node(node).silent = true;
    declare(node, Standing::Suspected);
  }

  // Becomes true when the kernel lets the process go.
  const bool& kill(Thread& thread) {
    c.kill(thread, [&is_seen = seen.emplace_back()] { is_seen = true; });
    c.settle();
    return seen.back();
  }

  std::deque<bool> seen;
  TestCluster c;
  int32_t set = make(c, Kind::Set, 1);
};

TEST_F(Suspects, ALockThatIsHandedRoundAsksNobody) {
  semctl(SETVAL, 1);
  Thread* waiter = &semop(2, -1);
  semop(*waiter, +1);
  Thread* holder = &semop(1, -1);
  const size_t before = commands();
  for (int i = 0; i < 10; ++i) {
    semop(*waiter, -1);
    semop(*holder, +1);
    ASSERT_EQ(waiter->value(), 0);
    std::swap(holder, waiter);
  }
  EXPECT_EQ(commands() - before, 10 * 3);  // two calls and a claim
}

TEST_F(Suspects, ACrashedHoldersUndoGoesBeforeThatOfALaterExit) {
  for (const int crashed : {1, 3}) {
    Thread& giver = semop(2, +1);
    semop(crashed, -1);
    crash(crashed);
    const bool& is_seen = kill(giver);
    EXPECT_FALSE(is_seen);  // the suspect may only be cut off, and still run
    EXPECT_TRUE(c.node(2).caller.settled());
    declare(crashed, Standing::Expelled);
    EXPECT_TRUE(is_seen);
    EXPECT_EQ(semctl(GETVAL).value(), 0);
  }
}

TEST_F(Suspects, ACrashedHoldersUndoGoesBeforeThatOfALaterExitThatIsNotHeld) {
  for (const int crashed : {1, 3}) {
    Thread& giver = semop(2, +1);
    semop(crashed, -1);
    crash(crashed);
    c.exit(giver);
    c.settle();
    EXPECT_TRUE(c.node(2).caller.settled());  // its node's other calls do not wait
    declare(crashed, Standing::Expelled);
    EXPECT_EQ(semctl(GETVAL).value(), 0);
  }
}

TEST_F(Suspects, AnEndBehindAnOfferGoesBeforeThatOfAMachineThatCrashedLater) {
  semop(3, +1);
  Thread& taker = semop(2, -1);
  const Thread& offered = semop(3, -1);
  c.node(3).silent = true;
  semop(0, +1, 0);
  EXPECT_TRUE(kill(taker));
  crash(3);
  declare(3, Standing::Expelled);
  EXPECT_EQ(semctl(GETPID).value(), offered.subject.pid);
}

// If the giver's undo went first, it would be clamped away.
TEST_F(Suspects, AnEndBehindAnAnnouncedOneGoesBeforeThatOfAMachineThatCrashedLater) {
  semop(3, +1);
  Thread& taker = semop(2, -1);
  Thread& pinner = semop(1, +1);
  semop(0, -1, 0);
  c.node(1).caller.announce_end(pinner.subject.undo, pinner.subject.pid, [] {});
  c.settle();
  EXPECT_TRUE(kill(taker));
  crash(3);
  declare(3, Standing::Expelled);
  c.exit(pinner);
  EXPECT_EQ(semctl(GETVAL).value(), 0);
}

TEST_F(Suspects, AnEndThatWaitsOnSeveralSetsIsSeenWhenTheLastSuspicionEnds) {
  const int32_t first = set;
  int32_t second = 0;
  do {
    second = make(c, Kind::Set, 1);
  } while (shard_of_id(c.settings, second) != shard_of_id(c.settings, first));
  Thread& giver = c.spawn(2);
  for (const int holder : {1, 3}) {
    set = holder == 1 ? first : second;
    semop(giver, +1);
    semop(holder, -1);
    crash(holder);
  }
  const bool& is_seen = kill(giver);
  declare(1, Standing::Expelled);
  EXPECT_FALSE(is_seen);
  declare(3, Standing::Trusted);
  EXPECT_TRUE(is_seen);
}

TEST_F(Suspects, AWaitForZeroThatFollowsAnEndMissesTheZeroThatItPassedThrough) {
  const Operate lock{set, {{0, 0, 0}, {0, +1, SEM_UNDO}}};
  c.call(1, lock);
  Thread& next = c.call(2, lock);
  crash(1);
  Thread& late = semop(3, 0, 0);
  declare(1, Standing::Expelled);
  EXPECT_EQ(next.value(), 0);
  EXPECT_EQ(late.value(), kBlocked);
}

TEST_F(Suspects, ATakeThatFollowsTwoEndsMissesTheUnitBetweenThem) {
  Thread& taker = c.spawn(1);  // whose undo goes first
  semop(1, +1);
  semop(taker, -1);
  crash(1);
  Thread& late = semop(3, -1, 0);
  declare(1, Standing::Expelled);
  EXPECT_EQ(late.value(), kBlocked);
}

TEST_F(Suspects, ASilentHolderDelaysOnlyWhatItsEndCouldChange) {
  semctl(SETVAL, 2);
  semop(1, -1);
  crash(1);
  EXPECT_EQ(semop(2, -1, 0).value(), 0);
  Thread& attempt = semop(2, -1, IPC_NOWAIT);
  EXPECT_EQ(attempt.value(), kBlocked);
  declare(1, Standing::Expelled);
  EXPECT_EQ(attempt.value(), 0);
}

TEST_F(Suspects, AFailureThatNoUndoOfTheirsCouldAvertComesAtOnce) {
  semctl(SETVAL, 2);
  semop(1, -1);
  semop(1, +1);
  crash(1);
  for (const int16_t change : {-4, 0}) {
    EXPECT_EQ(semop(2, change, IPC_NOWAIT).value(), -EAGAIN);
    Thread& timed = semop(2, change);
    c.interrupt(timed, EAGAIN);
    c.settle();
    EXPECT_EQ(timed.value(), -EAGAIN);
  }
  EXPECT_EQ(semop(2, -3, IPC_NOWAIT).value(), kBlocked);
}

TEST_F(Suspects, TheAdjustmentsOfLivingNodesDelayNothing) {
  semop(2, +3);
  semop(1, -1);
  crash(1);
  EXPECT_EQ(semop(3, -1).value(), 0);
  EXPECT_EQ(semop(3, +1).value(), 0);
}

TEST_F(Suspects, ALockPassesASleeperThatWasSilentAheadOfItsTurn) {
  std::vector<Thread*> line;
  for (const int node : {2, 3, 2, 1, 3}) line.push_back(&semop(node, -1));
  c.node(1).silent = true;
  semop(0, +1, 0);
  for (int turn = 0; turn < 3; ++turn) semop(*line[turn], +1);
  EXPECT_EQ(line.back()->value(), kBlocked);
  declare(1, Standing::Suspected);
  EXPECT_EQ(line.back()->value(), 0);
  c.node(1).silent = false;
  declare(1, Standing::Trusted);
  EXPECT_EQ(line[3]->value(), kBlocked);
  semop(*line.back(), +1);
  EXPECT_EQ(line[3]->value(), 0);
}

TEST_F(Suspects, AReportedUndoGoesBeforeACallThatWaitsBehindAnOffer) {
  const int32_t pair = make(c, Kind::Set, 2);
  c.call(0, Operate{pair, {{0, +1, 0}, {1, +1, 0}}});
  Thread& holder = c.call(2, Operate{pair, {{0, -1, SEM_UNDO}, {1, -1, SEM_UNDO}}});
  c.call(1, Operate{pair, {{0, -1, 0}}});
  c.node(1).silent = true;
  c.call(0, Operate{pair, {{0, +1, 0}}});
  c.exit(holder);
  c.settle();
  Thread& attempt = c.call(3, Operate{pair, {{0, -1, IPC_NOWAIT}}});
  c.node(1).silent = false;
  c.settle();
  EXPECT_EQ(attempt.value(), 0);
}

TEST_F(Suspects, TheWakerOfACountedSleeperWaitsUntilExpulsion) {
  semop(1, -1);
  EXPECT_EQ(semctl(GETNCNT).value(), 1);
  c.node(1).silent = true;
  Thread& waker = semop(2, +1, 0);
  EXPECT_EQ(waker.value(), kBlocked);
  declare(1, Standing::Suspected);
  EXPECT_EQ(waker.value(), kBlocked);
  declare(1, Standing::Expelled);
  EXPECT_EQ(waker.value(), 0);
  EXPECT_EQ(semctl(GETVAL).value(), 1);
}

TEST_F(Suspects, WhatAnUndoCouldChangeWaitsOnlyWhileItsNodeIsSuspected) {
  semctl(SETVAL, 1);
  semop(1, -1);
  semop(1, -2);
  c.node(1).silent = true;
  for (const bool is_suspected : {false, true}) {
    Thread& timed = semop(2, -1);
    if (is_suspected) crash(1);
    c.interrupt(timed, EAGAIN);
    const std::array calls = {&timed,           &semctl(GETVAL),   &semctl(GETALL),           &semctl(GETPID),
                              &semctl(GETNCNT), &semctl(IPC_STAT), &semop(3, -1, IPC_NOWAIT), &semop(3, 0)};
    for (const Thread* call : calls) EXPECT_EQ(call->value() == kBlocked, is_suspected);
    declare(1, Standing::Trusted);
    for (const Thread* call : calls) EXPECT_NE(call->value(), kBlocked);
  }
}

TEST_F(Suspects, AnAnnouncedEndHoldsUpItsSetsUntilItsUndoOrItsNodesExpulsion) {
  const int32_t other = make(c, Kind::Set, 1);
  for (const bool is_expelled : {false, true}) {
    semctl(SETVAL, 1);
    Thread& holder = semop(1, -1);
    c.begin(holder, Operate{other, {{0, 1, SEM_UNDO}, {0, -1, SEM_UNDO}}});
    const Thread& sleeper = semop(2, -1, 0);
    bool may_be_seen = false;
    c.node(1).caller.announce_end(holder.subject.undo, holder.subject.pid, [&] { may_be_seen = true; });
    while (!may_be_seen) ASSERT_TRUE(c.deliver());
    const Thread& reader = semctl(GETPID);
    EXPECT_FALSE(reader.result || sleeper.result);
    EXPECT_EQ(c.call(3, control(Kind::Set, other, GETVAL)).value(), 0);
    is_expelled ? c.set_standing(1, Standing::Expelled) : c.exit(holder);
    c.settle();
    EXPECT_EQ(reader.value(), sleeper.subject.pid);
  }
}

}  // namespace
}  // namespace keyspan::sysv
