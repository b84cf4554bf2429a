#include "pages/hot/pins.h"

#include <gtest/gtest.h>

namespace keyspan::pages {
namespace {

TEST(PinnedPage, IsCopiedOnlyOnceItsLoadsOutweighItsStores) {
  Pins pins;
  const Fault load;
  const auto visit = [&](int times, bool stored) {
    for (int i = 0; i < times; ++i) pins.on_result(load, {.effect = {.stored = stored}, .pinned = true}, {});
  };
  for (int task = 0; task < 10; ++task) {
    visit(20, true);
    visit(6, false);
    EXPECT_FALSE(pins.take_copy(load));
  }
  visit(7, false);
  EXPECT_TRUE(pins.take_copy(load));
}

}  // namespace
}  // namespace keyspan::pages
