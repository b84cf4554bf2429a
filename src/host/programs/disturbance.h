#pragma once

#include <sys/types.h>

#include <cstdint>

namespace keyspan::programs {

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

// The first of those that applies.
Disturbance find_disturbance(pid_t host_tid);

// Whether Stop or Freeze applies, even after a handler.
bool is_about_to_pause(pid_t host_tid);

}  // namespace keyspan::programs
