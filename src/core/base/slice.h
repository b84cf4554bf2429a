#pragma once

#include "base/time.h"

namespace keyspan {

// The time that one source of work gets in a turn of the agent's loop. Between turns the agent tells the
// council that it lives, so no amount of work may lengthen a turn. A source takes at least one step, stops
// when its slice is over, and asks for another turn. A step must not cost processes times pages.
class Slice {
 public:
  static constexpr Duration kLength = 10ms;

  explicit Slice(const Clock& clock) : clock_(clock), end_(clock.now() + kLength) {}

  bool is_over() const { return clock_.now() >= end_; }

 private:
  const Clock& clock_;
  Time end_;
};

}  // namespace keyspan
