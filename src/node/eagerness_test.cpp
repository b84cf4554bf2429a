#include "node/eagerness.h"

#include <gtest/gtest.h>

namespace keyspan::node {
namespace {

// The pace of the last of many calls, each answered after `round_trip` and followed by `pause`.
Pace settled_pace(Duration round_trip, Duration pause) {
  Eagerness eagerness;
  Time now(1s);
  Pace pace = Pace::Calm;
  for (int i = 0; i < 100; ++i) {
    pace = eagerness.of_command(now);
    eagerness.on_answer(now += round_trip);
    now += pause;
  }
  return pace;
}

TEST(Eagerness, OnlyBackToBackCallsOnAFastNetworkAreEager) {
  EXPECT_EQ(settled_pace(200us, 50us), Pace::Eager);
  EXPECT_EQ(settled_pace(200us, 1ms), Pace::Calm);
  EXPECT_EQ(settled_pace(3ms, 50us), Pace::Calm);
}

TEST(Eagerness, PollsThroughShortGapsOnly) {
  const auto polls_until_next = [](Duration gap) {
    Eagerness eagerness;
    eagerness.note(Pace::Eager, Time(1s));
    eagerness.note(Pace::Eager, Time(1s) + gap);
    return eagerness.until() > Time(1s) + 2 * gap;
  };
  EXPECT_TRUE(polls_until_next(100us));
  EXPECT_TRUE(polls_until_next(2ms));
  EXPECT_FALSE(polls_until_next(5ms));
}

TEST(Eagerness, AnOfferSetsThePaceOfItsOwnStepOnly) {
  Eagerness eagerness;
  const Eagerness::Cause cause(eagerness, Pace::Calm);
  EXPECT_EQ(eagerness.of_preview(Time(1s)), Pace::Offer);
  EXPECT_EQ(eagerness.of_forward(), Pace::Offer);
  EXPECT_EQ(eagerness.of_forward(), Pace::Calm);
  EXPECT_EQ(eagerness.of_command(Time(1s)), Pace::Calm);
}

TEST(Eagerness, PollsForClaimsOnlyWhileTheyComeInTime) {
  const auto polls_in_1000 = [](Duration delay) {
    Eagerness eagerness;
    int polls = 0;
    for (Time now(1s); now < Time(11s); now += 10ms) {
      eagerness.note(Pace::Offer, now);
      polls += eagerness.until() > now ? 1 : 0;
      eagerness.note(Pace::Claim, now + delay);
      EXPECT_LT(eagerness.until(), now + delay);
    }
    return polls;
  };
  EXPECT_EQ(polls_in_1000(100us), 1000);
  EXPECT_LT(polls_in_1000(2ms), 20);
}

}  // namespace
}  // namespace keyspan::node
