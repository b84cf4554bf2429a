// Sleepers that are not tried at every change must still end when Linux would end them.

#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

class Convoy : public testing::Test {
 protected:
  Thread& semop(int node, absl::InlinedVector<SemOp, 4> ops) {
    return c.call(node, Operate{set, std::move(ops)});
  }
  Thread& take_both(int node) { return semop(node, {{0, -1, 0}, {1, -1, 0}}); }
  void post_both(int16_t units) { semop(0, {{0, units, 0}, {1, units, 0}}); }

  TestCluster c{TestCluster::few_shards(1)};
  int32_t set = make(c, Kind::Set, 2);
};

TEST_F(Convoy, AFollowerKeepsItsPlaceAmongOtherSleepers) {
  Thread& leader = take_both(1);
  Thread& follower = take_both(2);
  Thread& later = semop(3, {{0, -1, 0}});
  post_both(2);
  EXPECT_EQ(leader.value(), 0);
  EXPECT_EQ(follower.value(), 0);
  EXPECT_EQ(later.value(), kBlocked);
}

TEST_F(Convoy, FollowersGoOnWithoutALeaderThatLeavesOrIsPassedOver) {
  Thread& interrupted = take_both(2);
  Thread& suspected = take_both(1);
  Thread& follower = take_both(2);
  c.interrupt(interrupted, EINTR);
  c.set_standing(1, Standing::Suspected);
  c.settle();
  post_both(1);
  EXPECT_EQ(follower.value(), 0);
  EXPECT_EQ(suspected.value(), kBlocked);
}

TEST_F(Convoy, AnEarlierPostFailsOnceItWouldOverflow) {
  Thread& leader = semop(1, {{0, +2, 0}, {1, -1, 0}});
  Thread& follower = semop(2, {{0, +2, 0}, {1, -1, 0}});
  semop(0, {{0, kMaxSemaphoreValue - 2, 0}});
  EXPECT_EQ(leader.value(), kBlocked);
  semop(0, {{0, +1, 0}});
  EXPECT_EQ(leader.value(), -ERANGE);
  EXPECT_EQ(follower.value(), -ERANGE);
}

}  // namespace
}  // namespace keyspan::sysv
