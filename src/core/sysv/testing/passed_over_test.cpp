// A sleeper that was passed over, and is then interrupted, must not fail while what it waits for is there.

#include <gtest/gtest.h>

#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

enum class Cause : uint8_t { Frozen, Suspected };

class PassedOver : public testing::TestWithParam<Cause> {
 protected:
  void set_away(bool away) {
    if (GetParam() == Cause::Frozen) return c.node(1).caller.set_frozen(away);
    c.set_standing(1, away ? Standing::Suspected : Standing::Trusted);
  }

  Thread& interrupt_after(Request wait, Request give, int error) {
    Thread& sleeper = c.call(1, std::move(wait));
    set_away(true);
    EXPECT_EQ(c.call(0, std::move(give)).value(), 0);
    c.interrupt(sleeper, error);
    c.settle();
    set_away(false);
    c.settle();
    return sleeper;
  }

  TestCluster c{TestCluster::few_shards(1)};
};

TEST_P(PassedOver, AReceiverGetsItsMessage) {
  const int32_t queue = make(c, Kind::Queue, 0);
  EXPECT_EQ(interrupt_after(Receive{queue, 0, 9, 0}, Send{queue, 1, Bytes("a"), 0}, EINTR).value(), 1);
}

TEST_P(PassedOver, AReceiverGetsTheLowestTypeThatIsQueuedWhenItReturns) {
  const int32_t queue = make(c, Kind::Queue, 0);
  const Thread& sleeper = c.call(1, Receive{queue, -3, 9, 0});
  set_away(true);
  for (const auto& [type, text] : {std::pair(2, "higher"), {1, "first"}, {1, "second"}})
    c.call(0, Send{queue, type, Bytes(text), 0});
  EXPECT_EQ(read_as<msqid_ds>(c.call(0, control(Kind::Queue, queue, IPC_STAT)).result->data).msg_qnum, 3);
  set_away(false);
  c.settle();
  EXPECT_EQ(sleeper.text(), "first");
}

TEST_P(PassedOver, ATimedSemopGetsItsSemaphore) {
  const int32_t set = make(c, Kind::Set, 1);
  EXPECT_EQ(interrupt_after(Operate{set, {{0, -1, 0}}}, Operate{set, {{0, 1, 0}}}, EAGAIN).value(), 0);
}

TEST_P(PassedOver, OneWithNothingToTakeStillFails) {
  const int32_t set = make(c, Kind::Set, 1);
  EXPECT_EQ(interrupt_after(Operate{set, {{0, -2, 0}}}, Operate{set, {{0, 1, 0}}}, EAGAIN).value(), -EAGAIN);
}

TEST_P(PassedOver, ACountedSleeperThatIsKilledAfterThePostHasTakenIt) {
  const int32_t set = make(c, Kind::Set, 1);
  Thread& sleeper = c.call(1, Operate{set, {{0, -1, 0}}});
  EXPECT_EQ(c.call(0, control(Kind::Set, set, GETNCNT)).value(), 1);
  set_away(true);
  Thread& waker = c.spawn(0);
  waker.observer = [&] { c.exit(sleeper); };
  c.begin(waker, Operate{set, {{0, 1, 0}}});
  c.settle();
  set_away(false);
  c.settle();
  EXPECT_EQ(waker.value(), 0);
  EXPECT_EQ(c.call(0, control(Kind::Set, set, GETVAL)).value(), 0);
}

TEST_P(PassedOver, OneThatCouldHaveEndedIsNotCountedUntilItMustSleepAgain) {
  const int32_t set = make(c, Kind::Set, 1);
  Thread& sleeper = c.call(1, Operate{set, {{0, -1, 0}}});
  set_away(true);
  c.call(0, Operate{set, {{0, 1, 0}}});
  const int counter =
      GetParam() == Cause::Suspected ? 1 : 0;  // another node's count would wait for a suspect
  EXPECT_EQ(c.call(counter, control(Kind::Set, set, GETNCNT)).value(), 0);
  EXPECT_EQ(c.call(0, Operate{set, {{0, -1, 0}}}).value(), 0);
  EXPECT_EQ(c.call(counter, control(Kind::Set, set, GETNCNT)).value(), 1);
  c.call(0, Operate{set, {{0, 1, 0}}});
  Thread& thief = c.call(0, Operate{set, {{0, -1, IPC_NOWAIT}}});
  set_away(false);
  c.settle();
  EXPECT_EQ(sleeper.value(), 0);
  EXPECT_EQ(thief.value(), -EAGAIN);
}

INSTANTIATE_TEST_SUITE_P(Causes, PassedOver, testing::Values(Cause::Frozen, Cause::Suspected));

}  // namespace
}  // namespace keyspan::sysv
