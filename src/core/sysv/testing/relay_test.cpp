// When a node's delays would hold up a line of sleepers.

#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

TEST(Relays, ANodeHoldsUpALineFromAHandOverUntilItsHoldersNextCallOrForAMoment) {
  TestCluster c;
  const int32_t set = make(c, Kind::Set, 1);
  const Operate lock{set, {{0, -1, SEM_UNDO}}}, unlock{set, {{0, 1, SEM_UNDO}}};
  Thread& first = c.call(1, lock);
  const Thread& second = c.call(2, lock);
  const Caller &one = c.node(1).caller, &two = c.node(2).caller;
  EXPECT_FALSE(one.holds_up_a_line());

  c.call(0, Operate{set, {{0, 1, 0}}});
  ASSERT_EQ(first.value(), 0);
  c.call(1, control(Kind::Set, set, GETVAL));
  EXPECT_TRUE(one.holds_up_a_line());
  c.begin(first, unlock);
  EXPECT_FALSE(one.holds_up_a_line());

  c.settle();
  ASSERT_EQ(second.value(), 0);
  EXPECT_TRUE(two.holds_up_a_line());
  c.pass(10ms);
  EXPECT_FALSE(two.holds_up_a_line());
}

}  // namespace
}  // namespace keyspan::sysv
