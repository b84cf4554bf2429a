#include "node/poll_policy.h"

#include <gtest/gtest.h>

namespace keyspan::node {
namespace {

// The hint of the last of many calls, each answered after `round_trip` and followed by `pause`.
PollHint settled_pace(Duration round_trip, Duration pause) {
  PollPolicy poll_policy;
  Time now(1s);
  PollHint hint = PollHint::Calm;
  for (int i = 0; i < 100; ++i) {
    hint = poll_policy.of_command(now);
    poll_policy.on_answer(now += round_trip);
    now += pause;
  }
  return hint;
}

TEST(PollPolicy, OnlyBackToBackCallsOnAFastNetworkAreEager) {
  EXPECT_EQ(settled_pace(200us, 50us), PollHint::Eager);
  EXPECT_EQ(settled_pace(200us, 1ms), PollHint::Calm);
  EXPECT_EQ(settled_pace(3ms, 50us), PollHint::Calm);
}

TEST(PollPolicy, PollsThroughShortGapsOnly) {
  const auto polls_until_next = [](Duration gap) {
    PollPolicy poll_policy;
    poll_policy.note(PollHint::Eager, Time(1s));
    poll_policy.note(PollHint::Eager, Time(1s) + gap);
    return poll_policy.until() > Time(1s) + 2 * gap;
  };
  EXPECT_TRUE(polls_until_next(100us));
  EXPECT_TRUE(polls_until_next(2ms));
  EXPECT_FALSE(polls_until_next(5ms));
}

TEST(PollPolicy, AnOfferSetsThePaceOfItsOwnStepOnly) {
  PollPolicy poll_policy;
  const PollPolicy::Cause cause(poll_policy, PollHint::Calm);
  EXPECT_EQ(poll_policy.of_preview(Time(1s)), PollHint::Offer);
  EXPECT_EQ(poll_policy.of_forward(), PollHint::Offer);
  EXPECT_EQ(poll_policy.of_forward(), PollHint::Calm);
  EXPECT_EQ(poll_policy.of_command(Time(1s)), PollHint::Calm);
}

TEST(PollPolicy, PollsForClaimsOnlyWhileTheyComeInTime) {
  const auto polls_in_1000 = [](Duration delay) {
    PollPolicy poll_policy;
    int polls = 0;
    for (Time now(1s); now < Time(11s); now += 10ms) {
      poll_policy.note(PollHint::Offer, now);
      polls += poll_policy.until() > now ? 1 : 0;
      poll_policy.note(PollHint::Claim, now + delay);
      EXPECT_LT(poll_policy.until(), now + delay);
    }
    return polls;
  };
  EXPECT_EQ(polls_in_1000(100us), 1000);
  EXPECT_LT(polls_in_1000(2ms), 20);
}

TEST(PollPolicy, PollsForPagesOnlyWhileTheyComeInTime) {
  const auto polls_in_1000 = [](Duration round_trip) {
    PollPolicy poll_policy;
    int polls = 0;
    for (Time now(1s); now < Time(11s); now += 10ms) {
      poll_policy.on_page_sent(now);
      polls += poll_policy.until() > now ? 1 : 0;
      poll_policy.on_page_received(now + round_trip);
    }
    return polls;
  };
  EXPECT_EQ(polls_in_1000(150us), 1000);
  EXPECT_LT(polls_in_1000(2ms), 30);
}

TEST(PollPolicy, TrafficIsSteadyOnlyWhileCallsComeWithinMilliseconds) {
  const auto polls_in_100 = [](Duration pause) {
    PollPolicy poll_policy;
    int polls = 0;
    for (Time now(1s); now < Time(1s) + 100 * pause; now += pause) {
      for (const Duration hop : {0us, 50us, 100us, 500us}) poll_policy.on_traffic(now + hop);
      polls += poll_policy.steady_until() > now ? 1 : 0;
      EXPECT_LT(poll_policy.steady_until(), now + 20ms);
    }
    return polls;
  };
  EXPECT_GT(polls_in_100(5ms), 95);
  EXPECT_EQ(polls_in_100(30ms), 0);
}

TEST(PollPolicy, TellsALoadOfCallsFromOneOfPages) {
  PollPolicy poll_policy;
  for (int i = 0; i < 500; ++i) poll_policy.on_traffic(Time(1s), i % 10 == 0);
  EXPECT_TRUE(poll_policy.is_mostly_calls());
  for (int i = 0; i < 100; ++i) poll_policy.on_traffic(Time(1s), i % 2 == 0);
  EXPECT_FALSE(poll_policy.is_mostly_calls());
}

}  // namespace
}  // namespace keyspan::node
