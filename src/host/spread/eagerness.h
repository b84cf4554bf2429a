#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "spread/protocol.h"

namespace keyspan::spread {

// Says when a worker's calls follow each other so closely that those who pass them on should poll, since a
// wake-up costs more than a hop. It stays calm for a lone call, and on a slow network.
class Eagerness {
 public:
  void note(const Message& message, Time now) {
    if (!std::holds_alternative<FileCall>(message) && !std::holds_alternative<FileAnswer>(message)) return;
    streak_ = now - std::exchange(last_, now) < kLongestGap ? std::min(streak_ + 1, kStreak) : 0;
  }

  Time until() const { return streak_ == kStreak ? last_ + kLinger : Time(); }

 private:
  static constexpr int kStreak = 8;
  static constexpr Duration kLongestGap = 1ms;
  static constexpr Duration kLinger = 400us;

  Time last_;
  int streak_ = 0;
};

}  // namespace keyspan::spread
