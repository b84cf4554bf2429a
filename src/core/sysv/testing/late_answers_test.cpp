// A call gives Linux's answer however late its packets are.

#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

class LateAnswers : public testing::Test {
 protected:
  Thread& semop(int node, int16_t change, int16_t flags = 0, uint16_t number = 0) {
    return c.call(node, Operate{set, {{number, change, flags}}});
  }
  Thread& timed_take() { return c.call(1, Operate{set, {{0, -1, 0}}, 100ms}); }
  int64_t semctl(int command, int number = 0) {
    return c.call(0, control(Kind::Set, set, command, number)).value().value();
  }
  Thread& send(const char* text) { return c.call(0, Send{queue, 1, Bytes(text), 0}); }
  Thread& receive(int node, int flags = 0) { return c.call(node, Receive{queue, 0, 9, flags}); }

  bool shows_asleep(const Thread& thread) {
    const auto shown = std::make_shared<bool>();
    c.node(thread.node).caller.show_asleep(thread.call, [shown](bool asleep) { *shown = asleep; });
    c.settle();
    return *shown;
  }
  void cut() { c.node(1).silent = true; }
  void heal() {
    c.node(1).silent = false;
    c.settle();
  }
  void pass(Duration span) {
    c.pass(span);
    c.settle();
  }

  TestCluster c{TestCluster::few_shards(1)};
  int32_t set = make(c, Kind::Set, 2);
  int32_t queue = make(c, Kind::Queue, 0);
};

TEST_F(LateAnswers, ANodeThatHearsNothingTakesNoMessageAndHidesNone) {
  send("first");
  send("second");
  for (const int flags : {0, IPC_NOWAIT}) c.begin(c.spawn(1), Receive{queue, 0, 9, flags});
  while (c.deliver()) c.node(1).notices.clear();
  cut();
  const Thread& other = receive(2, IPC_NOWAIT);
  EXPECT_FALSE(other.result);
  c.set_standing(1, Standing::Suspected);
  c.settle();
  EXPECT_EQ(other.text(), "first");
  EXPECT_EQ(receive(2, IPC_NOWAIT).text(), "second");
}

TEST_F(LateAnswers, AReceiveWithAHandlerDueLeavesTheMessageAndRestarts) {
  send("text");
  Thread& alarmed = c.spawn(1);
  alarmed.handler_due = true;
  c.begin(alarmed, Receive{queue, 0, 9, 0});
  c.settle();
  EXPECT_TRUE(alarmed.result.value().restarts);
  EXPECT_EQ(receive(2, IPC_NOWAIT).value(), 4);
}

TEST_F(LateAnswers, AClaimTakesOnlyTheMessageThatItsOfferCarried) {
  receive(1);
  const Thread& later = receive(2);
  cut();
  send("first");
  send("second");
  c.set_standing(1, Standing::Expelled);
  c.settle();
  EXPECT_EQ(later.text(), "first");
  EXPECT_EQ(receive(0, IPC_NOWAIT).text(), "second");
}

TEST_F(LateAnswers, ATimeOutStartsWhenItsCallSleeps) {
  cut();
  const Thread& taker = timed_take();
  pass(1s);
  heal();
  pass(99ms);
  EXPECT_FALSE(taker.result);
  pass(1ms);
  EXPECT_EQ(taker.value(), -EAGAIN);
}

TEST_F(LateAnswers, ATimeOutStartsAgainIfItsCallWasPassedOver) {
  const Thread& taker = timed_take();
  c.set_standing(1, Standing::Suspected);
  for (const int16_t change : {+1, -1}) EXPECT_EQ(semop(0, change).value(), 0);
  pass(1s);
  c.set_standing(1, Standing::Trusted);
  c.settle();
  pass(99ms);
  semop(0, +1);
  pass(1s);
  EXPECT_EQ(taker.value(), 0);
}

TEST_F(LateAnswers, ALongTimeOutKeepsItsEndThoughItsCallWasPassedOver) {
  const Thread& taker = c.call(1, Operate{set, {{0, -1, 0}}, 6s});
  pass(4s);
  c.set_standing(1, Standing::Suspected);
  for (const int16_t change : {+1, -1}) EXPECT_EQ(semop(0, change).value(), 0);
  c.set_standing(1, Standing::Trusted);
  c.settle();
  pass(1999ms);
  EXPECT_FALSE(taker.result);
  pass(1ms);
  EXPECT_EQ(taker.value(), -EAGAIN);
}

TEST_F(LateAnswers, AnothersLapseLengthensNoTimeOut) {
  c.call(2, Operate{set, {{1, -1, 0}, {0, +1, 0}}}).handler_due = true;
  const Thread& taker = timed_take();
  pass(99ms);
  semop(0, +1, 0, 1);
  EXPECT_FALSE(taker.result);
  pass(1ms);
  EXPECT_EQ(taker.value(), -EAGAIN);
}

TEST_F(LateAnswers, OnlyAFailoverLengthensATimeOut) {
  for (const bool fails_over : {false, true}) {
    const Thread& taker = timed_take();
    if (fails_over) c.set_standing(2, Standing::Suspected);
    c.move_heads();
    pass(100ms);
    EXPECT_EQ(taker.result.has_value(), !fails_over);
    pass(100ms);
    EXPECT_EQ(taker.value(), -EAGAIN);
  }
}

TEST_F(LateAnswers, AWakerWaitsForASleeperThatWasShownAsleep) {
  const Thread &taker = semop(1, -1), &receiver = receive(1);
  ASSERT_TRUE(shows_asleep(taker) && shows_asleep(receiver));
  cut();
  const Thread &poster = semop(0, +1), &sender = send("text");
  EXPECT_FALSE(poster.result || sender.result);
  heal();
  EXPECT_TRUE(poster.result && sender.result && taker.result && receiver.result);
}

TEST_F(LateAnswers, AWakerWaitsForThoseAheadOfASleeperThatWasShownAsleep) {
  semop(1, -1);
  receive(1);
  ASSERT_TRUE(shows_asleep(semop(2, -1)) && shows_asleep(receive(2)));
  cut();
  const Thread &poster = semop(0, +1), &sender = send("text");
  EXPECT_FALSE(poster.result);
  EXPECT_FALSE(sender.result);
  heal();
  EXPECT_TRUE(poster.result && sender.result);
}

TEST_F(LateAnswers, ButNotForThoseThatWaitForSomethingElse) {
  semop(1, -1);
  c.call(1, Receive{queue, 1, 9, 0});
  ASSERT_TRUE(shows_asleep(semop(2, -1, 0, 1)) && shows_asleep(c.call(2, Receive{queue, 2, 9, 0})));
  const auto returns_unclaimed = [&](Request give) {
    Thread& waker = c.spawn(0);
    c.begin(waker, std::move(give));
    while (c.deliver()) c.node(1).commands.clear();
    return waker.result.has_value();
  };
  EXPECT_TRUE(returns_unclaimed(Operate{set, {{0, +1, 0}}}));
  EXPECT_TRUE(returns_unclaimed(Send{queue, 1, Bytes("text"), 0}));
}

TEST_F(LateAnswers, FewLargeTextsAreOfferedBehindOneAnother) {
  constexpr int64_t kSize = 8000;
  constexpr size_t kCount = 100;
  Thread& root = c.spawn(0);
  root.subject.credentials.cap_sys_resource = true;
  c.begin(root, resize_queue(queue, kCount * kSize));
  c.settle();
  for (size_t i = 0; i < kCount; ++i) ASSERT_EQ(send(std::string(kSize, 'x').c_str()).value(), 0);
  std::vector<const Thread*> receivers;
  for (size_t i = 0; i < kCount; ++i) {
    Thread& receiver = c.spawn(1);
    c.begin(receiver, Receive{queue, 0, kSize, 0});
    receivers.push_back(&receiver);
  }
  std::deque<Bytes> offers;
  while (c.deliver()) std::ranges::move(std::exchange(c.node(1).notices, {})[0], std::back_inserter(offers));
  EXPECT_LT(offers.size(), kCount / 2);
  c.node(1).notices[0] = std::move(offers);
  c.settle();
  for (const Thread* receiver : receivers) EXPECT_EQ(receiver->value(), kSize);
}

TEST_F(LateAnswers, ACallBehindAnOfferIsNotShownAsleep) {
  semop(1, -1);
  cut();
  semop(0, +1);
  const Thread& next = semop(2, -1);
  EXPECT_FALSE(shows_asleep(next));
  heal();
  EXPECT_TRUE(shows_asleep(next));
}

TEST_F(LateAnswers, AnEndBehindAnOfferIsSeenOnlyOnceItHasServedACountedSleeper) {
  c.call(0, Operate{set, {{0, 1, 0}, {1, 1, 0}}});
  Thread& holder = c.call(0, Operate{set, {{0, -1, SEM_UNDO}, {1, -1, SEM_UNDO}}});
  const Thread& counted = semop(2, -1, 0, 1);
  ASSERT_EQ(semctl(GETNCNT, 1), 1);
  semop(1, -1);
  cut();
  semop(0, +1);
  std::optional<int64_t> at_end;
  c.kill(holder, [&] { at_end = counted.value(); });
  c.settle();
  heal();
  EXPECT_EQ(at_end, 0);
}

TEST_F(LateAnswers, ATakeThatReturnedOutlivesItsLostClaim) {
  Thread& taker = semop(1, +1, SEM_UNDO);
  semop(0, -1);
  c.begin(taker, Operate{set, {{0, -1, SEM_UNDO}}});
  c.settle();
  const Thread& next = semop(2, -1);
  taker.observer = [&] { cut(); };
  semop(0, +1);
  ASSERT_EQ(taker.value(), 0);
  c.set_standing(1, Standing::Expelled);
  EXPECT_EQ(semctl(GETPID), taker.subject.pid);
  EXPECT_FALSE(next.result);
}

TEST_F(LateAnswers, ASemopThatIsTakenBackLeavesItsAdjustments) {
  semop(0, 32767);
  Thread& holder = semop(1, -32767, SEM_UNDO);
  c.begin(holder, Operate{set, {{0, 32767, SEM_UNDO}, {0, -1, SEM_UNDO}, {1, -1, IPC_NOWAIT}}});
  c.settle();
  c.exit(holder);
  c.settle();
  EXPECT_EQ(semctl(GETVAL), 32767);
}

TEST_F(LateAnswers, AStalePreviewReplacesNoOffer) {
  const Thread& taker = semop(1, -1);
  Caller& caller = c.node(1).caller;
  caller.set_parked(taker.call, true);
  semop(0, +1);
  caller.on_preview(0, encode_notice({taker.call, Offer{{1, 1}}}));
  caller.set_parked(taker.call, false);
  c.settle();
  EXPECT_EQ(taker.value(), 0);
}

TEST_F(LateAnswers, CallsThatWereHeldUpTogetherDoNotLengthenTheNextOnesLife) {
  cut();
  for (int i = 0; i < 12; ++i) c.call(1, control(Kind::Set, set, GETVAL));
  pass(2s);
  heal();
  cut();
  semop(1, -1).handler_due = true;
  pass(250ms);
  semop(0, +1);
  heal();
  EXPECT_EQ(semctl(GETVAL), 1);
}

}  // namespace
}  // namespace keyspan::sysv
