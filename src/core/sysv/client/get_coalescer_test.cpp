// Identical gets of one node, which share commands.

#include <algorithm>

#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

constexpr int32_t kKey = 77;

class GetCoalescerTest : public testing::Test {
 protected:
  Thread& begin(const Get& get, uint32_t uid = 0) {
    Thread& thread = *crowd_.emplace_back(&c_.spawn(0));
    thread.subject.credentials.uid = thread.subject.credentials.gid = uid;
    c_.begin(thread, get);
    return thread;
  }

  int64_t count(int64_t value) { return std::ranges::count(crowd_, value, &Thread::value); }

  TestCluster c_;
  const ShardId home_ = shard_of_key(c_.settings, Kind::Set, kKey);
  std::vector<Thread*> crowd_;
};

TEST_F(GetCoalescerTest, AHundredGetsTakeTwoCommands) {
  const int32_t id = make(c_, Kind::Set, 1, kKey);
  c_.commands_to.clear();
  for (int i = 0; i < 100; ++i) begin({Kind::Set, kKey, 1, IPC_CREAT | 0600});
  c_.settle();
  EXPECT_EQ(count(id), 100);
  EXPECT_EQ(c_.commands_to[home_], 2);
}

TEST_F(GetCoalescerTest, AGetNeverTakesAnAnswerFromBeforeItBegan) {
  const Thread& early = begin({Kind::Set, kKey, 1, 0});
  ASSERT_TRUE(c_.deliver());
  c_.node(0).silent = true;
  const int64_t id = c_.call(1, Get{Kind::Set, kKey, 1, IPC_CREAT | 0600}).value().value();
  c_.node(0).silent = false;
  for (int i = 0; i < 3; ++i) begin({Kind::Set, kKey, 1, 0});
  c_.settle();
  EXPECT_EQ(early.value(), -ENOENT);
  EXPECT_EQ(count(id), 3);
}

TEST_F(GetCoalescerTest, OnlyTheCreatorPassesAModeThatShutsOutItsOwner) {
  for (int i = 0; i < 5; ++i) begin({Kind::Set, kKey, 1, IPC_CREAT | 0060});
  EXPECT_EQ(c_.node(0).commands[home_].size(), 5);
  c_.settle();
  EXPECT_EQ(count(-EACCES), 4);
}

TEST_F(GetCoalescerTest, CallsThatDifferGetTheirOwnAnswers) {
  const int32_t id = make(c_, Kind::Set, 1, kKey);
  for (int i = 0; i < 4; ++i) {
    begin({Kind::Set, kKey, 1, 0600});
    begin({Kind::Set, kKey, 2, 0600});
    begin({Kind::Set, kKey, 1, 0600}, 1000);
    begin({Kind::Queue, kKey, 1, 0600});
    begin({Kind::Set, kKey, 1, IPC_CREAT | IPC_EXCL | 0600});
  }
  c_.settle();
  for (int value : {id, -EINVAL, -EACCES, -ENOENT, -EEXIST}) EXPECT_EQ(count(value), 4) << value;
}

TEST_F(GetCoalescerTest, RidersOutliveTheirDriver) {
  for (int i = 0; i < 5; ++i) begin({Kind::Set, kKey, 1, IPC_CREAT | 0600});
  c_.exit(*crowd_[0]);
  c_.exit(*crowd_[1]);
  c_.settle();
  EXPECT_EQ(count(make(c_, Kind::Set, 1, kKey)), 4);
  EXPECT_EQ(crowd_[1]->value(), -EINTR);  // it ended before its turn
  EXPECT_TRUE(c_.node(0).caller.settled());
}

TEST_F(GetCoalescerTest, ALostShardFailsThemAll) {
  for (int i = 0; i < 5; ++i) begin({Kind::Set, kKey, 1, 0});
  c_.lose(home_);
  c_.settle();
  EXPECT_EQ(count(-EIO), 5);
}

}  // namespace
}  // namespace keyspan::sysv
