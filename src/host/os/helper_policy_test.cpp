#include "os/helper_policy.h"

#include <gtest/gtest.h>

namespace keyspan::os {
namespace {

class HelperPolicyTest : public testing::Test {
 protected:
  HelperPolicyTest() { policy_.set_cores(HelperPolicy::kCoresPerAgent); }

  // A window in which the loop works for that percentage of the time, in turns of that length.
  bool wants_after(int percent, Duration turn = 500us, bool has_spare_core = true) {
    const Duration work = HelperPolicy::kWindow / 100 * percent;
    for (int64_t turns = work / turn; turns > 0; --turns) policy_.note_working_turn();
    now_ += HelperPolicy::kWindow;
    awake_ += work;
    if (policy_.is_due(now_)) policy_.judge(now_, awake_, has_spare_core);
    return policy_.wants_helpers();
  }

  bool wants_after_two(int percent, Duration turn = 500us, bool has_spare_core = true) {
    wants_after(percent, turn, has_spare_core);
    return wants_after(percent, turn, has_spare_core);
  }

  HelperPolicy policy_;
  Time now_;
  Duration awake_{};
};

TEST_F(HelperPolicyTest, WantsHelpersOnlyWhenCallsQueueAndCoresAreSpare) {
  EXPECT_FALSE(wants_after_two(80));
  EXPECT_FALSE(wants_after_two(100, 20us));
  EXPECT_FALSE(wants_after_two(100, 500us, false));
  policy_.allow(false);
  EXPECT_FALSE(wants_after_two(100));
  policy_.allow(true);
  EXPECT_TRUE(wants_after_two(100));
}

TEST_F(HelperPolicyTest, WantsNoneAfterAStall) {
  for (int stall = 0; stall < 3; ++stall) {
    EXPECT_FALSE(wants_after(100, HelperPolicy::kWindow));
    EXPECT_FALSE(wants_after(30));
  }
}

TEST_F(HelperPolicyTest, KeepsThemWhileOneThreadWouldBeFull) {
  EXPECT_TRUE(wants_after_two(100));
  constexpr int64_t kWindows = HelperPolicy::kAfterLastFull / HelperPolicy::kWindow;
  for (int64_t window = 0; window < 2 * kWindows; ++window) {
    policy_.note_help(HelperPolicy::kWindow / 2);
    EXPECT_TRUE(wants_after(50, 20us, false));
  }
  for (int64_t window = 1; window < kWindows; ++window) EXPECT_TRUE(wants_after(50));
  EXPECT_FALSE(wants_after(50));
}

TEST_F(HelperPolicyTest, WantsNoneWithFewCores) {
  EXPECT_TRUE(wants_after_two(100));
  policy_.set_cores(HelperPolicy::kCoresPerAgent - 1);
  EXPECT_FALSE(wants_after_two(100));
  EXPECT_FALSE(wants_after_two(100));
  policy_.force();
  EXPECT_TRUE(wants_after(0));
}

}  // namespace
}  // namespace keyspan::os
