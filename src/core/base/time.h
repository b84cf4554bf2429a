#pragma once

#include <chrono>

namespace keyspan {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// A reading of one machine's CLOCK_BOOTTIME. Readings of different machines cannot be compared.
struct BootClock {
  using duration = Duration;
};
using Time = std::chrono::time_point<BootClock, Duration>;
inline constexpr Time kNever = Time::max();

// Time of day, which may jump. It fills status fields and feeds heuristics, and nothing else.
using WallTime = std::chrono::sys_time<Duration>;

// The only source of time for protocol code.
class Clock {
 public:
  virtual ~Clock() = default;
  virtual Time now() const = 0;
  virtual WallTime wall() const = 0;
};

}  // namespace keyspan
