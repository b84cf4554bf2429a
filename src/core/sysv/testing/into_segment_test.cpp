// A receive into a segment takes its message only by a claim that waits for no other receiver.

#include <gtest/gtest.h>

#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

struct Inbox final : Waiter {
  void on_result(CallId, Result result) override {
    if (result.value < 0) return void(error = -result.value);
    EXPECT_TRUE(std::exchange(keeps_pages, false));
    text = std::string(result.data).substr(sizeof(int64_t));
  }
  bool can_claim(CallId) override { return true; }
  bool can_store(CallId, size_t, bool assured) override {
    keeps_pages = has_pages && assured;
    return has_pages;
  }
  void on_lapse(CallId) override { keeps_pages = false; }

  CallId call = 0;
  bool has_pages = true;
  bool keeps_pages = false;
  std::string text;
  int64_t error = 0;
};

struct IntoSegment : testing::Test {
  void receive(int node, Inbox& inbox, int64_t room = 9) {
    inbox.call = c.node(node).caller.call(c.spawn(node).subject, Receive{queue, 0, room, 0, true}, inbox);
    c.settle();
  }

  void send(const std::string& text) { c.call(0, Send{queue, 1, Bytes(text), 0}); }

  void line_up() {
    first.has_pages = false;
    receive(1, first);
    receive(2, second);
    send("a");
    send("b");
  }

  Inbox first, second;
  TestCluster c{TestCluster::few_shards(1)};
  const int32_t queue = make(c, Kind::Queue, 0);
};

TEST_F(IntoSegment, ALaterReceiverKeepsNoPageThatAnEarlierMayNeed) {
  line_up();
  EXPECT_FALSE(second.keeps_pages);
  first.has_pages = true;
  c.node(1).caller.retry_offers(first.call);
  c.settle();
  EXPECT_EQ(first.text, "a");
  EXPECT_EQ(second.text, "b");
}

TEST_F(IntoSegment, ItMovesUpIfTheEarlierGoesSilent) {
  line_up();
  c.set_standing(1, Standing::Suspected);
  c.settle();
  EXPECT_EQ(second.text, "a");
}

TEST_F(IntoSegment, ItFailsIfTheMessageThatItMovesUpToIsTooBig) {
  first.has_pages = false;
  receive(1, first);
  receive(2, second, 1);
  send("long");
  send("b");
  c.set_standing(1, Standing::Suspected);
  c.settle();
  EXPECT_EQ(second.error, E2BIG);
  EXPECT_EQ(c.call(3, Receive{queue, 0, 9, IPC_NOWAIT}).text(), "long");
}

TEST_F(IntoSegment, ItIsPassedOverIfItGoesSilentItself) {
  line_up();
  c.node(2).silent = true;
  c.set_standing(2, Standing::Suspected);
  first.has_pages = true;
  c.node(1).caller.retry_offers(first.call);
  EXPECT_EQ(c.call(3, Receive{queue, 0, 9, IPC_NOWAIT}).text(), "b");
}

TEST_F(IntoSegment, AClaimThatComesTooLateLetsThePagesGo) {
  line_up();
  c.set_standing(1, Standing::Suspected);
  first.has_pages = true;
  c.node(1).caller.retry_offers(first.call);
  EXPECT_TRUE(first.keeps_pages);
  c.settle();
  EXPECT_FALSE(first.keeps_pages);
}

}  // namespace
}  // namespace keyspan::sysv
