#include "pager/futex/search_pace.h"

#include <gtest/gtest.h>

namespace keyspan::pager {
namespace {

TEST(SearchPace, ManyThreadsDelayAFirstSleeperLittleMoreThanALaterOne) {
  for (const Duration cost : {1ms, 10ms, 100ms})
    EXPECT_LE(SearchPace(cost, false).rest, SearchPace(cost, true).rest + 50ms);
}

TEST(SearchPace, SearchesTakeAQuarterOfTheTimeAtMostAndAHundredthWhenIdle) {
  for (const Duration cost : {1ms, 10ms, 100ms}) {
    EXPECT_GE(SearchPace(cost, false).rest, 3 * cost);
    EXPECT_GE(SearchPace(cost, false).longest_retry, 100 * cost);
  }
}

}  // namespace
}  // namespace keyspan::pager
