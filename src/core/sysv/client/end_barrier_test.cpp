#include "sysv/client/end_barrier.h"

#include <gtest/gtest.h>

namespace keyspan::sysv {
namespace {

class EndBarrierTest : public testing::Test {
 protected:
  void hold(CallId id, EndBarrier::Concern concern) {
    ASSERT_FALSE(barrier_.is_clear(concern));
    barrier_.hold(id, concern, [this, id] { ran_.push_back(id); });
  }

  EndBarrier barrier_;
  std::vector<CallId> ran_;
};

TEST_F(EndBarrierTest, AnOverdueEndHoldsOnlyWhatCouldOvertakeItsUndo) {
  barrier_.open_undo(1, {5});
  hold(2, {.shard = 5});
  hold(3, {.shard = 6});
  hold(4, {});
  barrier_.age();
  EXPECT_TRUE(ran_.empty());
  barrier_.age();
  EXPECT_EQ(ran_, (std::vector<CallId>{3, 4}));
  barrier_.on_sent(1);
  EXPECT_EQ(ran_, (std::vector<CallId>{3, 4, 2}));
}

TEST_F(EndBarrierTest, ASilentHomeCostsOnePause) {
  barrier_.open_count(1, 5);
  barrier_.age();
  barrier_.age();
  barrier_.open_count(2, 5);
  EXPECT_TRUE(barrier_.is_clear({}));
  barrier_.confirm(1);
  barrier_.confirm(2);
  barrier_.open_count(3, 5);
  EXPECT_FALSE(barrier_.is_clear({}));
}

}  // namespace
}  // namespace keyspan::sysv
