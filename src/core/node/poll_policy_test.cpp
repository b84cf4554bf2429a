#include "node/poll_policy.h"

#include <gtest/gtest.h>

#include <vector>

namespace keyspan::node {
namespace {

// Whether the last of many calls is eager. Each is answered after `round_trip` and followed by `pause`.
bool settles_eager(Duration round_trip, Duration pause) {
  PollPolicy poll_policy;
  Time now(1s);
  bool eager = false;
  for (int i = 0; i < 100; ++i) {
    eager = poll_policy.of_command(now);
    poll_policy.on_answer(now += round_trip);
    now += pause;
  }
  return eager;
}

struct Polling {
  int hits = 0;  // messages that found the agent polling
  Duration spent{};
};

// For 100 rounds of eager messages with these gaps.
Polling polling_for(const std::vector<Duration>& gaps, bool slow_network = false) {
  PollPolicy poll_policy;
  poll_policy.set_slow_network(slow_network);
  Polling polling;
  Time now(1s);
  for (int round = 0; round < 100; ++round) {
    for (const Duration gap : gaps) {
      poll_policy.on_eager_message(now);
      polling.spent += std::clamp(poll_policy.until() - now, 0ns, gap);
      now += gap;
      polling.hits += poll_policy.until() >= now ? 1 : 0;
    }
  }
  return polling;
}

TEST(PollPolicy, CallsThatNeverBlockAreEagerOnlyBackToBackOnAFastNetwork) {
  EXPECT_TRUE(settles_eager(200us, 50us));
  EXPECT_FALSE(settles_eager(200us, 1ms));
  EXPECT_FALSE(settles_eager(3ms, 50us));
}

TEST(PollPolicy, CallsSoonAfterAWaitAreEager) {
  for (const auto wait : {&PollPolicy::on_sleeper_served, &PollPolicy::on_fault}) {
    PollPolicy poll_policy;
    (poll_policy.*wait)(Time(1s));
    EXPECT_GT(poll_policy.until(), Time(1s));
    EXPECT_TRUE(poll_policy.of_command(Time(1s + 2ms)));
    EXPECT_FALSE(poll_policy.of_command(Time(1s + 5ms)));
  }
}

TEST(PollPolicy, PollsThroughShortGapsOnly) {
  EXPECT_EQ(polling_for({100us}).hits, 100);
  EXPECT_EQ(polling_for({2ms}).hits, 99);
  EXPECT_EQ(polling_for({2ms, 50ms}).hits, 99);
  const Polling bursts = polling_for({100us, 10ms});
  EXPECT_EQ(bursts.hits, 100);
  EXPECT_LE(bursts.spent, 100 * 500us);
}

TEST(PollPolicy, AnOfferMakesItsOwnStepEagerAndNoOther) {
  PollPolicy poll_policy;
  {
    const PollPolicy::Cause cause(poll_policy, false);
    EXPECT_FALSE(poll_policy.of_effect());
    EXPECT_TRUE(poll_policy.of_preview(Time(1s)));
    EXPECT_TRUE(poll_policy.of_effect());
  }
  EXPECT_FALSE(poll_policy.of_effect());
  EXPECT_FALSE(poll_policy.of_command(Time(1s)));
}

TEST(PollPolicy, DoesNotPollForASlowNetwork) { EXPECT_EQ(polling_for({100us, 2ms}, true).spent, 0ns); }

}  // namespace
}  // namespace keyspan::node
