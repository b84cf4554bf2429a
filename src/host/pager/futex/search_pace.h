#pragma once

#include <algorithm>

#include "base/time.h"

namespace keyspan::pager {

// How long FutexWatch rests after a search, by what that cost.
struct SearchPace {
  SearchPace(Duration cost, bool has_futexes) {
    constexpr int kRestWithFutexes = 3;
    constexpr int kRestWithout = 100;
    constexpr Duration kLongestRest = 50ms;  // a first sleeper's wake-up is this late
    constexpr Duration kLongestRetry = 1s;
    constexpr Duration kWakeUp = 50us;  // of the agent, which no search can time
    const Duration thrifty = std::max(cost, kWakeUp) * (has_futexes ? kRestWithFutexes : kRestWithout);
    rest = std::max(std::min(thrifty, kLongestRest), cost * kRestWithFutexes);
    longest_retry = std::max(thrifty, kLongestRetry);
  }

  Duration rest;           // even if a page leaves
  Duration longest_retry;  // while none does
};

}  // namespace keyspan::pager
