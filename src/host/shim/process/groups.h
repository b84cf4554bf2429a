#pragma once

// Process groups and sessions that began outside the node, as that of `keyspan run` did. The kernel calls
// them all 0, which as a key is IPC_PRIVATE. So each gets an id from a range that no process has.

#include <sys/syscall.h>
#include <sys/types.h>
#include <sys/wait.h>

#include <optional>

#include "abi/marshal.h"

namespace keyspan::shim {

// Asks the tracer for such an id. Its arguments are a Circle, and a pid or 0 for the caller.
inline constexpr int kOutsideIdCall = SYS_getpmsg;
// LedGroup is the group that a job's first program would lead, had `keyspan run` not taken its place.
// StandIn gives a spread worker's pid, to the processes that are in the group with which it came.
enum class Circle : uint8_t { Group, Session, Foreground, LedGroup, StandIn };

inline constexpr pid_t kFirstOutsideId = 1 << 30;
inline constexpr pid_t kOutsideIds = 1 << 29;
inline constexpr uint32_t kOutsideIdMask = ~uint32_t{kOutsideIds - 1};

constexpr bool is_outside_id(uint32_t id) { return (id & kOutsideIdMask) == kFirstOutsideId; }

// The outside group that a wait4 or a waitid names, or 0.
constexpr pid_t awaited_outside_group(const programs::SystemCall& call) {
  const auto& [a, b, c, d, e, f] = call.arguments;
  uint32_t group = 0;
  if (call.number == SYS_wait4) group = -static_cast<uint32_t>(a);
  if (call.number == SYS_waitid && static_cast<int>(a) == P_PGID) group = b;
  return is_outside_id(group) ? group : 0;
}

// The same wait, for the caller's own group.
constexpr programs::SystemCall awaiting_own_group(programs::SystemCall call) {
  call.arguments[call.number == SYS_wait4 ? 0 : 1] = 0;
  return call;
}

// Whether this is an outside id, and the caller's.
bool is_own_outside(Circle circle, pid_t id);

// The id of the process's LedGroup, if it has one.
std::optional<pid_t> outside_group_led_by(pid_t pid);

// If the caller's process group is really on another node: the pid of its member there.
std::optional<pid_t> own_stand_in();

// A wait, as the kernel must be given it.
programs::SystemCall wait_for_kernel(const programs::SystemCall& call);

// Makes a call that gives or takes the id of a group or a session. Nothing for any other.
std::optional<long> group_call(const programs::SystemCall& call);

}  // namespace keyspan::shim
