#include "pager/remote_exec/escort_account.h"

#include <gtest/gtest.h>

namespace keyspan::pager {
namespace {

// Of 10,000 visits a millisecond apart, of which every `period`th answer is slow.
int escorted_visits(int period) {
  EscortAccount account;
  int escorted = 0;
  for (Time now; now < Time(10s); now += 1ms) {
    if (!account.is_resting(now)) account.on_answer(++escorted % period == 0 ? 4ms : 100us, now);
  }
  return escorted;
}

TEST(EscortAccount, RareStallsStartNoRest) { EXPECT_EQ(escorted_visits(50), 10'000); }

TEST(EscortAccount, EscortsThatOftenWaitAreTriedOnlyNowAndThen) {
  EXPECT_GT(escorted_visits(4), 50);
  EXPECT_LT(escorted_visits(4), 200);
}

}  // namespace
}  // namespace keyspan::pager
