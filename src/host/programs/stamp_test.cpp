#include "programs/stamp.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <ctime>

namespace keyspan::programs {
namespace {

Time next_alarm() {
  CredentialStamp stamp(gettid());
  EXPECT_TRUE(stamp.holds());
  return stamp.alarm(Time());
}

TEST(CredentialStamp, ShowsWhenATimerMayFire) {
  EXPECT_EQ(next_alarm(), kNever);
  alarm(1000);
  EXPECT_GT(next_alarm(), Time(900s));
  EXPECT_LE(next_alarm(), Time(1000s));
  timer_t timer{};
  ASSERT_EQ(timer_create(CLOCK_MONOTONIC, nullptr, &timer), 0);
  EXPECT_EQ(next_alarm(), Time());
  timer_delete(timer);
  alarm(0);
}

}  // namespace
}  // namespace keyspan::programs
