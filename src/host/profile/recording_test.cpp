#include "profile/recording.h"

#include <gtest/gtest.h>

namespace keyspan::profile {
namespace {

TEST(FoldTallies, KeepsEachObjectsTimeAndItsLongestWaits) {
  Window window(1);
  std::vector<Tally>& tallies = window[0].tallies;
  for (int64_t number = 1; number <= 100; ++number) {
    tallies.push_back({.cause = Cause::Take,
                       .object = 7,
                       .least = number,
                       .count = 1,
                       .seconds = static_cast<double>(number),
                       .stalled = Timeline(kSlices, 1)});
  }
  tallies.push_back({.cause = Cause::Take, .object = 8, .count = 1, .seconds = 0.5});
  fold_tallies(window, 4);
  ASSERT_EQ(tallies.size(), 3);
  EXPECT_EQ(tallies[0].least, 100);
  EXPECT_EQ(tallies[0].count + tallies[1].count, 100);
  EXPECT_EQ(tallies[0].seconds + tallies[1].seconds, 5050);
  EXPECT_EQ(tallies[1].stalled, Timeline(kSlices, 99));
  EXPECT_EQ(tallies[2].object, 8);
}

TEST(CallCost, ALongCallIsMostlySleep) {
  CallCost cost;
  for (int i = 0; i < 1000; ++i) cost.learn(i % 2 == 0 ? 1ms : 1s);
  EXPECT_EQ(cost.of(2ms), 2ms);
  EXPECT_LT(cost.of(1s), 2ms);
}

}  // namespace
}  // namespace keyspan::profile
