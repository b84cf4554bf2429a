#include "os/naps.h"

#include <gtest/gtest.h>

namespace keyspan::os {
namespace {

TEST(Naps, GrowOnlyWhileABusyThreadMostlyWaitsForACore) {
  const auto settled = [](Duration length, Naps::Times spent) {
    for (int i = 0; i < 100; ++i) length = Naps::next_length(length, spent, 10ms);
    return length;
  };
  EXPECT_EQ(settled(0ns, {.running = 2ms, .waiting = 7ms}), Naps::kLongest);
  EXPECT_EQ(settled(Naps::kLongest, {.running = 8ms, .waiting = 1ms}), 0ns);
  EXPECT_EQ(settled(Naps::kLongest, {.running = 20us, .waiting = 100us}), 0ns);
}

TEST(Naps, EndAtOnceAfterAQuietSpell) {
  EXPECT_EQ(Naps::next_length(Naps::kLongest, {.running = 1ms, .waiting = 3ms}, 200ms), 0ns);
}

}  // namespace
}  // namespace keyspan::os
