#pragma once

#include "base/time.h"

namespace keyspan::sysv {

struct StoppedClock final : Clock {
  Time now() const override { return Time(time.time_since_epoch()); }
  WallTime wall() const override { return time; }

  WallTime time{0s};
};

}  // namespace keyspan::sysv
