// Most cases first show a history that is legal, then add the one event that makes it wrong.

#include <gmock/gmock.h>

#include "history/checker/script.h"

namespace history {
namespace {

using testing::Contains;
using testing::HasSubstr;

class Checker : public testing::Test, public Script {
 protected:
  void accepts() { EXPECT_THAT(broken_rules(), testing::IsEmpty()); }
  void rejects(const char* rule) { EXPECT_THAT(broken_rules(), Contains(HasSubstr(rule))); }
  void distrust_clocks() { history().assumed.skew = 10 * kSecond; }
};

TEST_F(Checker, TwoWinnersOfAnExclusiveCreate) {
  call(0, 10, 20, Kind::Create, 0, 7);
  refuse(1, 10, 20, Kind::Create, 0, EEXIST);
  accepts();
  call(2, 10, 20, Kind::Create, 0, 8);
  rejects("P1 not exactly one");
}

TEST_F(Checker, AClockThatIsAhead) {
  call(0, 110, 120, Kind::Create, 0, 7);
  call(1, 30, 40, Kind::Stat, 0, 7);
  const auto subtract = [&](const char* text) {
    std::istringstream offsets(text);
    subtract_offsets(offsets, history());
  };
  rejects("P1 id not linearizable");
  for (const char* bad : {"1 0", "0 x", "0 0\n1 0\nx"}) EXPECT_ANY_THROW(subtract(bad));
  header(kAuditor).began += kSecond;
  subtract("0 0\n1 -100\n2 0\n3 0\n");
  accepts();
}

TEST_F(Checker, AShortLivedObjectBesideAnother) {
  call(0, 10, 20, Kind::Create, 0, 7);
  call(0, 50, 60, Kind::Remove, 0, 7);
  call(1, 30, 31, Kind::Create, 0, 8);
  call(2, 30, 31, Kind::Remove, 0, 8);
  rejects("P1 not exactly one");
}

TEST_F(Checker, AnObjectThatComesBackAfterRemoval) {
  call(0, 10, 20, Kind::Create, 0, 7);
  call(0, 30, 40, Kind::Remove, 0, 7);
  call(1, 35, 45, Kind::Stat, 0, 7);
  accepts();
  call(2, 50, 60, Kind::Stat, 0, 7);
  rejects("P1 id not linearizable");
}

TEST_F(Checker, TwoSuccessfulRemovals) {
  call(0, 10, 20, Kind::Create, 0, 7);
  call(0, 30, 40, Kind::Remove, 0, 7);
  call(1, 30, 40, Kind::Remove, 0, 7);
  rejects("P1 not exactly one");
}

TEST_F(Checker, AKeyThatVanishes) {
  call(0, 10, 20, Kind::Create, 0, 7);
  refuse(1, 15, 25, Kind::Find, 0, ENOENT);
  accepts();
  refuse(1, 30, 40, Kind::Find, 0, ENOENT);
  rejects("P1 key not linearizable");
}

TEST_F(Checker, ACreateThatLosesToItsOwnRetry) {
  refuse(0, 10, 20, Kind::Create, 0, EEXIST);
  call(0, 30, 40, Kind::Find, 0, 7);
  rejects("P1 not exactly one");
  faults("0.015 crash 1");
  call(1, 5, kInFlight, Kind::Create);
  accepts();
}

TEST_F(Checker, TwoHoldersOfOneLock) {
  take(0, 10, 1);
  give(0, 50);
  take(1, 60, 2);
  give(1, 90);
  accepts();
  take(2, 70, 3);
  give(2, 95);
  rejects("P2 set not linearizable");
}

TEST_F(Checker, AnAcquireThatWasForgotten) {
  take(0, 10, 1);
  give(0, 20);
  take(1, 30, 1);
  give(1, 40);
  rejects("P2 a semop or an undo was repeated or lost");
}

TEST_F(Checker, AnAcquireThatNobodyMade) {
  take(0, 10, 2);
  give(0, 20);
  rejects("P2 a semop or an undo was repeated or lost");
  faults("0.006 crash 1");
  call(1, 5, kInFlight, Kind::Acquire, 1);
  accepts();
}

TEST_F(Checker, HalfASemop) {
  inspect(0, 10, 0, 1, 0, kWitnessAtRest + 1);
  rejects("P2 impossible");
}

class DeadHolder : public Checker {
 protected:
  DeadHolder() {
    take(0, 10, 1);
    load(0, 500, 0, 0);
    kill(0);
    faults("0.6 crash 0");
  }
};

TEST_F(DeadHolder, UndoneOnce) {
  refuse(1, 700, 701, Kind::Acquire, 1, EAGAIN);
  take(1, 4000, 2);
  give(1, 4010);
  inspect(kAuditor, kAudit, 0, 1, 2);
  accepts();
}

TEST_F(DeadHolder, UndoneTwice) {
  inspect(kAuditor, kAudit, 0, 2, 1);
  rejects("P2 impossible");
}

TEST_F(DeadHolder, NeverUndone) {
  inspect(kAuditor, kAudit, 0, 0, 1);
  rejects("P2 an undo was never applied");
}

TEST_F(DeadHolder, UndoneWhileItStillRuns) {
  take(1, 400, 2);
  give(1, 410);
  rejects("P2 undo before its process stopped");
}

TEST_F(DeadHolder, ItsLastSendArrivesAfterItsUndo) {
  call(0, 590, kInFlight, Kind::Send, 1, 7);
  refuse(1, 3000, 3001, Kind::Receive, 0, ENOMSG);
  take(1, 4000, 2);
  give(1, 4010);
  receive(2, 5000, 7);
  accepts();
  refuse(1, 4020, 4021, Kind::Receive, 0, ENOMSG);
  rejects("P3 a waiting message was overlooked");
}

TEST_F(DeadHolder, ASleeperIsNotWoken) {
  faults("0.6 crash 0\n5 calm");
  inspect(2, 5000, 0, 1, 1);
  refuse(1, 100, 6000, Kind::Acquire, 1, EINTR, kSignalled);
  accepts();
  refuse(3, 100, 20'000, Kind::Acquire, 1, EINTR, kSignalled);
  rejects("P2 refused or left asleep");
}

TEST_F(Checker, AFreeLockIsRefused) {
  take(0, 10, 1);
  give(0, 20);
  refuse(1, 15, 16, Kind::Acquire, 1, EAGAIN);
  accepts();
  refuse(1, 30, 31, Kind::Acquire, 1, EAGAIN);
  rejects("P2 refused");
}

TEST_F(Checker, AMessageArrivesTwice) {
  send(0, 10, 1);
  receive(1, 20, 1);
  accepts();
  receive(2, 20, 1);
  rejects("P3 repeated");
}

TEST_F(Checker, AMessageThatNobodySent) {
  receive(1, 20, 1);
  rejects("P3 damaged or unwanted");
  faults("0.015 crash 0");
  call(0, 10, kInFlight, Kind::Send, 1, 1);
  accepts();
}

TEST_F(Checker, AMessageWhoseSendWasInterrupted) {
  Record& interrupted = call(0, 10, 20, Kind::Send, 1, 1);
  interrupted.error = EINTR;
  interrupted.flags |= kSignalled;
  receive(1, 30, 1);
  rejects("P3 damaged or unwanted");
}

TEST_F(Checker, AMessageOfTheWrongType) {
  send(0, 10, 1, 3);
  receive(1, 20, 1, 3, -2);
  rejects("P3 damaged or unwanted");
}

TEST_F(Checker, ADeadReceiverExplainsOneOlderMessage) {
  faults("0.1 crash 1");
  send(0, 50, 1);
  rejects("P3 a message was lost");
  call(1, 5, kInFlight, Kind::Receive);
  accepts();
  send(0, 60, 2);
  rejects("P3 a message was lost");
}

TEST_F(Checker, AMessageGoesToAReceiverOnADeadMachine) {
  faults("0.1 crash 1");
  call(1, 5, kInFlight, Kind::Receive);
  send(0, 150, 1);
  rejects("went to a dead receiver");
}

TEST_F(Checker, AReceiverTakesAMessageThatItsMachineCannotHaveHeard) {
  faults("0.1 deafen 1");
  call(1, 5, kInFlight, Kind::Receive);
  send(0, 150, 1);
  rejects("went to a dead receiver");
  faults("0.2 deafen 1");
  accepts();
}

TEST_F(Checker, AReceiveThatBeganTooLateExplainsNoMessage) {
  send(0, 50, 1);
  call(1, 150, kInFlight, Kind::Receive);
  for (const std::string kind : {"deafen", "isolate"}) {
    faults("0.1 " + kind + " 1");
    rejects("went to a dead receiver");
    faults("0.2 " + kind + " 1");
    accepts();
  }
}

TEST_F(Checker, LostMessagesAreMatchedToTheReceiversThatCouldTakeThem) {
  faults("0.1 crash 1,2");
  call(1, 5, kInFlight, Kind::Receive, 0);
  call(2, 5, kInFlight, Kind::Receive, 1);
  send(0, 50, 1, 1);
  send(0, 60, 2, 2);
  accepts();
}

TEST_F(Checker, AMessageOvertakesAnotherSenders) {
  send(0, 10, 1, 1);
  send(1, 20, 2, 2);
  receive(2, 30, 2, 2, 2);
  receive(3, 40, 1);
  accepts();
  history().processes[2].records[0].detail = 0;
  rejects("P3 repeated or reordered");
}

TEST_F(Checker, OneSendersOrderNeedsNoClock) {
  distrust_clocks();
  send(0, 10, 1);
  send(0, 20, 2);
  receive(1, 30, 2);
  receive(1, 40, 1);
  rejects("no single order");
}

TEST_F(Checker, TheLowestTypeIsPassedOver) {
  send(0, 10, 1, 2);
  send(0, 20, 2, 1);
  receive(1, 30, 1, 2, -2);
  receive(1, 40, 2, 1, -2);
  rejects("P3 a waiting message was overlooked");
}

TEST_F(Checker, AQueueThatIsNeverEmptySaysItIs) {
  send(0, 10, 1);
  send(0, 30, 2);
  receive(1, 40, 1);
  receive(1, 60, 2);
  refuse(2, 20, 50, Kind::Receive, 2, ENOMSG);
  accepts();
  refuse(3, 20, 50, Kind::Receive, 0, ENOMSG);
  rejects("P3 a waiting message was overlooked");
}

TEST_F(Checker, AnEmptyQueueSaysItIsFull) {
  refuse(0, 10, 11, Kind::Send, 1, EAGAIN);
  rejects("P3 refused");
}

TEST_F(Checker, UnwatchedMessagesMustAddUp) {
  header(0).sent = {2, 99};
  header(1).received = {2, 99};
  accepts();
  header(1).received = {2, 98};
  rejects("do not add up");
}

TEST_F(Checker, AStaleReadBeyondTheSkew) {
  store(0, 10, 0, 1);
  load(1, 40, 0, 0);
  rejects("P4 stale");
  history().assumed.skew = 50 * kMillisecond;
  accepts();
}

TEST_F(Checker, AnIncrementIsLost) {
  call(0, 10, 20, Kind::Increment, 0, 1);
  call(1, 10, 20, Kind::Increment, 0, 1);
  rejects("P4 a write was lost");
}

TEST_F(Checker, AWriteInFlightHappensOnceOrNotAtAll) {
  faults("0.02 crash 0");
  call(0, 10, kInFlight, Kind::Store, 0, 1);
  load(1, 30, 0, 0);
  load(1, 40, 0, 1);
  accepts();
  load(2, 50, 0, 0);
  rejects("P4 stale");
}

TEST_F(Checker, MessagePassing) {
  distrust_clocks();
  store(0, 10, 0, 1);
  store(0, 12, 1, 1);
  load(1, 10, 1, 1);
  accepts();
  load(1, 12, 0, 0);
  rejects("no single order");
}

TEST_F(Checker, StoreBuffering) {
  distrust_clocks();
  store(0, 10, 0, 1);
  load(0, 12, 1, 0);
  store(1, 10, 1, 1);
  accepts();
  load(1, 12, 0, 0);
  rejects("no single order");
}

TEST_F(Checker, IndependentReadsOfIndependentWrites) {
  distrust_clocks();
  store(0, 10, 0, 1);
  store(1, 10, 1, 1);
  load(2, 10, 0, 1);
  load(2, 12, 1, 0);
  load(3, 10, 1, 1);
  accepts();
  load(3, 12, 0, 0);
  rejects("no single order");
}

TEST_F(Checker, Coherence) {
  distrust_clocks();
  store(0, 10, 0, 1);
  load(1, 10, 0, 1);
  load(1, 12, 0, 0);
  rejects("no single order");
}

TEST_F(Checker, AStaleReadUnderALockNeedsNoClock) {
  distrust_clocks();
  take(0, 10, 1);
  store(0, 14, 0, 1);
  give(0, 16);
  take(1, 20, 2);
  load(1, 24, 0, 0);
  give(1, 26);
  rejects("no single order");
}

class DeadWriter : public Checker {
 protected:
  DeadWriter() {
    load(0, 5, 1, 0);
    store(0, 10, 0, 1);
    kill(0);
    faults("5 crash 0");
    bus_error(1, 9000, 0);
  }
};

TEST_F(DeadWriter, LosesOnlyWhatItWrote) {
  accepts();
  bus_error(1, 9010, 1);
  rejects("P4 SIGBUS");
}

TEST_F(DeadWriter, LosesNothingThatItReleased) {
  send(0, 20, 1);
  receive(2, 30, 1);
  rejects("P4 SIGBUS");
}

TEST_F(DeadWriter, LosesAReleasedPageOnlyWithoutStrictSaves) {
  history().assumed.strict_saves = false;
  for (int turn = 1; turn <= 3; ++turn) {
    load(0, 20 * turn, 1, 0);
    store(0, 20 * turn + 5, 0, turn + 1);
    send(0, 20 * turn + 10, turn);
    receive(2, 20 * turn + 15, turn);
  }
  accepts();
  history().assumed.strict_saves = true;
  rejects("P4 SIGBUS");
}

TEST_F(DeadWriter, LosesNothingThatItLeftAlone) {
  load(0, 4000, 1, 0);
  rejects("P4 SIGBUS");
  faults("0.001 disturb 3\n5 crash 0");
  accepts();
}

TEST_F(DeadWriter, ItsPageMayNotGoBackToTheSavedCopy) {
  load(2, 9000, 0, 0);
  rejects("P4 stale");
}

TEST_F(Checker, AnInventedInterruption) {
  refuse(0, 10, 20, Kind::Receive, 0, EINTR, kSignalled);
  accepts();
  refuse(0, 30, 40, Kind::Receive, 0, EINTR, 0);
  rejects("invented EINTR");
}

TEST_F(Checker, AnErrorThatLinuxWouldNotGive) {
  refuse(0, 10, 20, Kind::Release, 1, EIO, 0);
  rejects("unexpected error");
}

TEST_F(Checker, ACallSucceedsOnANodeThatIsCutOff) {
  faults("0.1..0.2 isolate 0");
  send(0, 150, 1);
  receive(1, 300, 1);
  accepts();
  send(0, 250, 2);
  receive(1, 310, 2);
  rejects("P5");
}

TEST_F(Checker, AProcessHangs) {
  faults("0.1 crash 1\n0.2 disturb 0");
  call(0, 10, kInFlight, Kind::Receive);
  rejects("hung or died");
}

TEST_F(Checker, RecordsAreMissing) {
  accepts();
  history().processes.pop_back();
  rejects("incomplete");
}

TEST_F(Checker, ABadFaultLogIsRefused) {
  for (const char* line : {"crash 1", "5 crash", "5 crush 1", "6..5 heal", "5 crash 1,x", "nan heal"}) {
    EXPECT_THROW(faults(line), std::runtime_error) << line;
  }
}

}  // namespace
}  // namespace history
