#pragma once

#include <cstdint>

namespace keyspan::sysv {

// What a held thread will do once it is let go. The kernel's interrupt does not say.
enum class Disturbance : uint8_t {
  Death,
  Handler,
  Stop,
  Freeze,   // by cgroup v2
  Trap,     // a stop that a debugger has asked for
  Ignored,  // nothing, but it is traced, so Keyspan's tracer or a signal that it ignores wakes it
  Unknown,  // such as cgroup v1's freezer, or a stop that is already over
};

constexpr bool halts(Disturbance why) { return why == Disturbance::Death || why == Disturbance::Stop; }

}  // namespace keyspan::sysv
