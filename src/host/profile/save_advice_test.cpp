#include "profile/save_advice.h"

#include <gtest/gtest.h>

namespace keyspan::profile {
namespace {

using programs::Cause;
using programs::SavedBy;

struct Advice : testing::Test {
  // Two processes wait like this at `percent` of a thousand looks. Returns how many are told.
  size_t told(programs::Wait wait, unsigned percent, Duration length = 1ms) {
    size_t count = 0;
    for (unsigned look = 0; look < 1000; ++look) {
      now += SaveAdvice::kBetweenLooks;
      wait.since = now - length;
      for (wait.pid = 1; wait.pid <= 2 && look % 100 < percent; ++wait.pid) advice.see(wait, now);
      count += advice.end_look(now).size();
    }
    return count;
  }

  programs::Wait rewrite{.cause = Cause::Page, .saved_by = SavedBy::Release};
  SaveAdvice advice;
  Time now;
};

TEST_F(Advice, ComesOnceForEachJob) {
  EXPECT_EQ(told(rewrite, 60), 1);
  EXPECT_EQ(told(rewrite, 100), 0);
  ++rewrite.space;
  EXPECT_EQ(told(rewrite, 100), 1);
  now += 2 * SaveAdvice::kMemory;
  EXPECT_EQ(told(rewrite, 100), 1);
}

TEST_F(Advice, IsNotForOtherWaits) {
  EXPECT_EQ(told(rewrite, 40), 0);
  EXPECT_EQ(told(rewrite, 100, 5s), 0);
  EXPECT_EQ(told({.cause = Cause::Page}, 100), 0);
  EXPECT_EQ(told({.cause = Cause::Save}, 100), 0) << "its segments may be lazy already";
}

}  // namespace
}  // namespace keyspan::profile
