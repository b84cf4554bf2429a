// A pledged offer, between its grant and its claim. Node 1 heads the queue.

#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

class Pledges : public testing::Test {
 protected:
  Pledges() {
    c.node(1).is_head = true;
    c.call(1, control(Kind::Queue, queue, IPC_STAT));
  }

  Thread& send(const char* text, int64_t type = 1) { return c.call(0, Send{queue, type, Bytes(text), 0}); }
  Thread& try_receive(int64_t type = 0) { return c.call(2, Receive{queue, type, 100, IPC_NOWAIT}); }

  // The home has granted its pledge. The node has heard only of the wake, and is now silent.
  Thread& pledge(int64_t type = 0) {
    Thread& thread = c.spawn(1);
    c.begin(thread, Receive{queue, type, 100, 0});
    auto& notices = c.node(1).notices;
    while (!notices.contains(shard)) c.deliver();
    c.node(1).caller.on_preview(shard, notices.at(shard).front());
    const std::deque<Bytes> unheard = notices.extract(shard).mapped();
    while (!notices.contains(shard) && c.deliver()) {
    }
    EXPECT_TRUE(std::holds_alternative<Pledged>(decode_notice(notices.at(shard).back())->body));
    notices[shard].insert(notices[shard].begin(), unheard.begin(), unheard.end());
    c.node(1).silent = true;
    return thread;
  }

  // The node hears all that waits for it, and the home nothing.
  void let_it_hear() {
    const auto waiting = c.node(1).notices.extract(shard);
    for (const Bytes& notice : waiting.mapped()) c.node(1).caller.on_notice(shard, notice);
  }
  void heal() {
    c.node(1).silent = false;
    c.settle();
  }

  TestCluster c;
  int32_t queue = make(c, Kind::Queue, 0);
  ShardId shard = shard_of_id(c.settings, queue);
};

TEST_F(Pledges, ACallReturnsBeforeItsClaimArrivesAndNobodySeesItsMessage) {
  send("text");
  const Thread& head = pledge();
  let_it_hear();
  ASSERT_EQ(head.value(), 4);
  EXPECT_EQ(head.text(), "text");
  const Thread& info = c.call(2, control(Kind::Queue, 0, MSG_INFO));
  EXPECT_EQ(read_as<msginfo>(info.result->data).msgmap, 0);
  const Thread& rival = try_receive();
  EXPECT_EQ(rival.value(), kBlocked);
  heal();
  EXPECT_EQ(rival.value(), -ENOMSG);
}

TEST_F(Pledges, AnotherOffersLapseLeavesOneStanding) {
  Thread& passed_over = c.call(2, Receive{queue, 0, 100, 0});
  c.call(3, Receive{queue, 1, 100, 0});
  c.set_standing(2, Standing::Suspected);
  c.node(3).silent = true;
  send("one", 1);
  send("two", 2);
  const Thread& head = pledge(2);
  let_it_hear();
  ASSERT_EQ(head.value(), 3);
  c.set_standing(2, Standing::Trusted);
  c.set_standing(3, Standing::Expelled);
  heal();
  ASSERT_EQ(passed_over.value(), 3);
  EXPECT_EQ(passed_over.text(), "one");
  EXPECT_EQ(try_receive().value(), -ENOMSG);
}

TEST_F(Pledges, ARetractionThatComesAfterTheSuspicionStillGetsTheMessage) {
  send("text");
  const Thread& head = pledge();
  c.pass(1s);
  c.settle();
  c.set_standing(1, Standing::Suspected);
  EXPECT_EQ(try_receive().value(), -ENOMSG);
  heal();
  ASSERT_EQ(head.value(), 4);
  EXPECT_EQ(head.text(), "text");
}

TEST_F(Pledges, ARetractedOneWaitsForItsClaim) {
  send("text");
  const Thread& head = pledge();
  c.pass(1s);
  c.settle();
  let_it_hear();
  EXPECT_EQ(head.value(), kBlocked);
  heal();
  EXPECT_EQ(head.value(), 4);
}

TEST_F(Pledges, AWithdrawnOrFrozenCallLeavesItsMessage) {
  send("one");
  const Thread& killed = pledge();
  c.node(1).caller.withdraw(killed.call);
  heal();
  EXPECT_EQ(killed.value(), -EINTR);
  const Thread& frozen = pledge();
  c.node(1).caller.set_frozen(true);
  heal();
  EXPECT_EQ(frozen.value(), kBlocked);
  EXPECT_EQ(try_receive().value(), 3);
}

TEST_F(Pledges, OneWhoseBufferMustBeFetchedIsRetracted) {
  send("text");
  pledge().has_pages = false;
  heal();
  c.set_standing(1, Standing::Expelled);
  EXPECT_EQ(try_receive().value(), 4);
}

TEST_F(Pledges, AParkedCallReturnsOnceItIsBack) {
  send("text");
  const Thread& head = pledge();
  c.node(1).caller.set_parked(head.call, true);
  heal();
  EXPECT_EQ(head.value(), kBlocked);
  c.node(1).caller.set_parked(head.call, false);
  EXPECT_EQ(head.value(), 4);
}

}  // namespace
}  // namespace keyspan::sysv
