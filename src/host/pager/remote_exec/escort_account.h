#pragma once

#include <algorithm>

#include "base/time.h"

namespace keyspan::pager {

// Weighs what escorts spare against the time for which they wait for their cores. On a crowded machine the
// loop, which has a higher priority, is quicker, and so all escorts rest.
class EscortAccount {
 public:
  static constexpr Duration kUsualAnswer = 400us;

  bool is_resting(Time now) const { return now < rest_until_; }

  // An escort took so long to stop a thread, or to let it go.
  void on_answer(Duration took, Time now) {
    add(kGain - std::clamp(took - kUsualAnswer, Duration::zero(), kMostLoss), now);
  }

  // The loop has waited for that usual time in vain.
  void on_starvation(Time now) { add(-kUsualAnswer, now); }

 private:
  static constexpr Duration kGain = 100us;
  static constexpr Duration kMostLoss = 2ms;  // so that one stall of the whole machine starts no rest
  static constexpr Duration kFirstCredit = 5ms;
  static constexpr Duration kMostCredit = 40ms;
  static constexpr Duration kShortestRest = 125ms;
  static constexpr Duration kLongestRest = 2s;

  void add(Duration gain, Time now) {
    if (is_resting(now)) return;
    credit_ = std::min(credit_ + gain, kMostCredit);
    if (credit_ == kMostCredit) rest_ = kShortestRest;
    if (credit_ >= Duration::zero()) return;
    credit_ = kFirstCredit;
    rest_until_ = now + rest_;
    rest_ = std::min(2 * rest_, kLongestRest);
  }

  Duration credit_ = kFirstCredit;
  Duration rest_ = kShortestRest;
  Time rest_until_;
};

}  // namespace keyspan::pager
