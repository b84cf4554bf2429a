// Who is asked, and what a silent witness holds up. twin_test.cpp checks the answers.

#include "sysv/home/inquiry.h"

#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

constexpr std::nullopt_t kBlocked = std::nullopt;

class Witnesses : public testing::Test {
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

  // Node 1 holds a unit of a counter that node 2 has used heavily since.
  Thread& hold_busy_counter() {
    semctl(SETVAL, 100);
    Thread& holder = semop(1, -1);
    Thread& user = c.spawn(2);
    for (int i = 0; i < 50; ++i) semop(user, i % 2 == 0 ? -1 : 1);
    return holder;
  }

  TestCluster c;
  int32_t set = make(c, Kind::Set, 1);
};

TEST_F(Witnesses, ALockThatIsHandedRoundAsksNobody) {
  semctl(SETVAL, 1);
  Thread* waiter = &semop(2, -1);
  semop(*waiter, +1);  // both nodes have been summoned since the SETVAL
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

TEST_F(Witnesses, ABusyCounterAsksNobody) {
  hold_busy_counter();
  semop(3, -1);  // a node's first call after another's is summoned
  const size_t before = commands();
  EXPECT_EQ(semop(3, -1).value(), 0);
  EXPECT_EQ(commands() - before, 1);
}

TEST_F(Witnesses, ALastPidThatMayBeWrongComesWithACautionOnce) {
  c.vanish(hold_busy_counter());
  semop(2, -1, 0);
  semctl(GETPID);
  ASSERT_EQ(c.node(0).cautions.size(), 1);
  EXPECT_EQ(c.node(0).cautions[0].cause, Caution::Cause::LastPid);

  c.vanish(semop(1, -1));
  const int32_t last = semop(2, -1, 0).subject.pid;
  EXPECT_EQ(semctl(GETPID).value(), last);
  EXPECT_EQ(c.node(0).cautions.size(), 1);
}

TEST_F(Witnesses, EndsWhoseOrderMattersComeWithACautionOnlyIfTheyRace) {
  for (const bool race : {false, true}) {
    Thread& giver = semop(1, +1);
    Thread& taker = semop(2, -1);
    race ? c.vanish(giver) : void();
    c.exit(taker);
    c.settle();
    c.exit(giver);
    c.settle();
    semctl(GETVAL);
    EXPECT_EQ(c.node(0).cautions.size(), race ? 1 : 0);
  }
}

TEST_F(Witnesses, ACrashedHoldersUndoGoesBeforeThatOfALaterExit) {
  for (const int crashed : {1, 3}) {
    Thread& giver = semop(2, +1);
    semop(crashed, -1);
    c.node(crashed).silent = true;
    if (crashed == 3) declare(crashed, Standing::Suspected);
    c.exit(giver);
    c.settle();
    EXPECT_TRUE(c.node(2).caller.settled());
    declare(crashed, Standing::Expelled);
    EXPECT_EQ(semctl(GETVAL).value(), 0);
  }
}

TEST_F(Witnesses, AWaitForZeroThatFollowsAnEndMissesTheZeroThatItPassedThrough) {
  const Operate lock{set, {{0, 0, 0}, {0, +1, SEM_UNDO}}};
  Thread& holder = c.call(1, lock);
  Thread& next = c.call(2, lock);
  c.vanish(holder);
  Thread& late = semop(3, 0, 0);
  c.node(1).notice_deaths();
  c.settle();
  EXPECT_EQ(next.value(), 0);
  EXPECT_EQ(late.value(), kBlocked);
}

TEST_F(Witnesses, ATakeThatFollowsTwoEndsMissesTheUnitBetweenThem) {
  Thread& giver = semop(1, +1);
  Thread& taker = semop(1, -1);
  c.vanish(taker);
  c.vanish(giver);
  Thread& late = semop(3, -1, 0);
  c.node(1).notice_deaths();
  c.settle();
  EXPECT_EQ(late.value(), kBlocked);
}

TEST_F(Witnesses, ASuspectsEndGoesBeforeALaterSemopOrAttach) {
  const int32_t segment = make(c, Kind::Segment, 1);
  c.call(1, Attach{segment});
  semctl(SETVAL, 2);
  Thread& holder = semop(1, -1);
  c.node(1).silent = true;
  declare(1, Standing::Suspected);
  c.exit(holder);
  c.call(1, CountMappings{segment, -1, 0, true});
  const Thread& taker = semop(2, -1, 0);
  const Thread& attacher = c.call(2, Attach{segment});
  c.node(1).silent = false;
  c.settle();
  EXPECT_EQ(semctl(GETPID).value(), taker.subject.pid);
  const Thread& stat = c.call(0, control(Kind::Segment, segment, IPC_STAT));
  EXPECT_EQ(read_as<shmid_ds>(stat.result.value().data).shm_lpid, attacher.subject.pid);
}

TEST_F(Witnesses, ASilentHolderDelaysOnlyWhatItsEndCouldChange) {
  hold_busy_counter();  // or that would include the last pid
  semctl(SETVAL, 2);
  semop(1, -1);
  c.node(1).silent = true;
  declare(1, Standing::Suspected);
  EXPECT_EQ(semop(2, -1, 0).value(), 0);
  Thread& attempt = semop(2, -1, IPC_NOWAIT);
  EXPECT_EQ(attempt.value(), kBlocked);
  declare(1, Standing::Expelled);
  EXPECT_EQ(attempt.value(), 0);
}

TEST_F(Witnesses, AReportedUndoGoesBeforeACallThatWaitsBehindAnOffer) {
  const int32_t pair = make(c, Kind::Set, 2);
  c.call(0, Operate{pair, {{0, +1, 0}, {1, +1, 0}}});
  Thread& holder = c.call(2, Operate{pair, {{0, -1, SEM_UNDO}, {1, -1, SEM_UNDO}}});
  c.call(1, Operate{pair, {{0, -1, 0}}});
  c.node(1).silent = true;
  c.call(0, Operate{pair, {{0, +1, 0}}});
  c.vanish(holder);
  Thread& attempt = c.call(3, Operate{pair, {{0, -1, IPC_NOWAIT}}});
  c.call(0, control(Kind::Set, pair, GETVAL, 1));  // its question is the attempt's too
  c.node(1).silent = false;
  c.settle();
  EXPECT_EQ(attempt.value(), 0);
}

TEST_F(Witnesses, AnEndDoesNotWaitForItsCallsWitnesses) {
  const int32_t segment = make(c, Kind::Segment, 1);
  c.call(1, Attach{segment});
  c.node(1).silent = true;
  Thread& asker = c.call(2, control(Kind::Segment, segment, IPC_STAT));
  EXPECT_EQ(asker.value(), kBlocked);
  c.exit(asker);
  c.settle();
  EXPECT_TRUE(c.node(2).caller.settled());
}

TEST_F(Witnesses, OneLiveSharerVouchesForARemovedSegment) {
  const int32_t segment = make(c, Kind::Segment, 1);
  c.call(1, Attach{segment});
  c.call(2, Attach{segment});
  c.call(0, control(Kind::Segment, segment, IPC_RMID));
  c.node(1).silent = true;
  Thread& remover = c.call(3, control(Kind::Segment, segment, IPC_RMID));
  Thread& attacher = c.call(3, Attach{segment});
  declare(1, Standing::Suspected);
  EXPECT_EQ(remover.value(), 0);
  declare(1, Standing::Expelled);
  EXPECT_EQ(attacher.value(), 0);
}

TEST_F(Witnesses, OneLiveSharerVouchesForAnAttachToABusyRemovedSegment) {
  const int32_t segment = make(c, Kind::Segment, 1);
  for (const int node : {1, 2}) c.call(node, Attach{segment});
  c.call(0, control(Kind::Segment, segment, IPC_RMID));
  for (int i = 0; i < 8192; ++i) c.call(2, Attach{segment});  // spends the questions for the last pid
  c.node(1).silent = true;
  Thread& third = c.call(3, Attach{segment});
  declare(1, Standing::Suspected);
  EXPECT_EQ(third.value(), 0);
}

TEST_F(Witnesses, ASegmentsLastPidComesWithACautionOnlyIfEndsRace) {
  for (const bool race : {false, true}) {
    const int32_t segment = make(c, Kind::Segment, 1);
    for (const int node : {1, 2}) c.call(node, Attach{segment});
    c.node(2).silent = race;
    c.call(1, CountMappings{segment, -1, 0, true});
    c.call(2, CountMappings{segment, -1, 0, true});
    c.node(2).silent = false;
    c.settle();
    c.call(0, control(Kind::Segment, segment, IPC_STAT));
    EXPECT_EQ(c.node(0).cautions.size(), race ? 1 : 0);
  }
}

TEST_F(Witnesses, TheWakerOfACountedSleeperWaitsUntilExpulsion) {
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

TEST_F(Witnesses, ACallOnASetIsHeardAsOftenAsEndsOvertakeIt) {
  constexpr int kOvertakers = 18;
  semctl(SETVAL, 100);
  Thread& last = semop(1, -1);
  std::vector<Thread*> holders(kOvertakers);
  for (Thread*& holder : holders) holder = &semop(2, -1);
  c.node(1).silent = true;
  Thread& asker = semctl(GETVAL);
  for (Thread* holder : holders) {
    c.exit(*holder);
    c.settle();
    let_answer_once(1, shard_of_id(c.settings, set));
  }
  c.vanish(last);
  c.node(1).silent = false;
  c.settle();
  EXPECT_EQ(asker.value(), 100);
}

TEST_F(Witnesses, ACallIsNotStarvedByWaitersThatTimeOutOneAfterAnother) {
  semctl(SETVAL, 1);
  semop(1, -1);
  std::vector<Thread*> waiters(20);
  for (Thread*& waiter : waiters) waiter = &semop(2, -1);
  c.node(1).silent = true;
  const auto time_out = [&](Thread& waiter) {
    c.interrupt(waiter, EAGAIN);
    c.settle();
  };
  time_out(*waiters[0]);
  time_out(*waiters[1]);
  const Thread& asker = semctl(GETVAL);
  for (int round = 2; round < 10 && !asker.result; ++round) {
    time_out(*waiters[round]);
    let_answer_once(1, shard_of_id(c.settings, set));
  }
  EXPECT_EQ(asker.value(), 0);
  c.node(1).silent = false;
  for (Thread* waiter : waiters) {
    time_out(*waiter);
    EXPECT_EQ(waiter->value(), -EAGAIN);
  }
}

TEST_F(Witnesses, ACallOnASegmentIsHeardAsOftenAsForksOvertakeIt) {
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
  c.call(1, CountMappings{segment, -1, 0, true});
  c.node(1).silent = false;
  c.settle();
  ASSERT_EQ(asker.value(), 0);
  EXPECT_EQ(attacher.value(), 0);
}

TEST_F(Witnesses, AProcessThatForksWheneverItCanDoesNotKeepACallWaiting) {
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

TEST_F(Witnesses, AnAttachPassesACallThatForksKeepOvertaking) {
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

TEST_F(Witnesses, ACallThatHasNotLeftItsDeadThreadsNodeDoesNothing) {
  c.node(1).saving = Saving::First;
  c.exit(semop(1, +1, 0));
  c.settle();
  EXPECT_EQ(semctl(GETVAL).value(), 0);
}

}  // namespace
}  // namespace keyspan::sysv
