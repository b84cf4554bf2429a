#pragma once

// How the tracer has the shim deal with a system call that did not come through libc. It stops the thread,
// blocks its signals, and starts it at the shim's ELF entry point, on a stack of its own, with the address of
// a Visit as the argument. The shim ends with kLeaveCall, and the tracer puts everything back.

#include <sys/syscall.h>

#include <csignal>
#include <cstddef>
#include <cstdint>

#include "abi/marshal.h"

namespace keyspan::shim {

struct Visit {
  enum class Moment : uint32_t { Before, After, Timer };

  programs::SystemCall call;
  Moment moment = Moment::Before;
  long result = 0;              // after the call: the kernel's
  uint64_t signal_mask = 0;     // the program's
  bool for_ftok = false;        // a stat that the program's own libc makes for that
  bool has_yielded = false;     // the call is made again, after it gave programs::kHandleFirst
  bool may_be_musls = false;    // see review_removal
  bool has_own_filter = false;  // known only at an exec
  bool lost_preload = false;    // the same; the loader erases it from a set-user-ID program's environment
  siginfo_t timer{};  // at that moment: a signal that the thread has taken; see shim/signals/late_timers.h
};

// Linux has never implemented this call. Its arguments are whether the shim has a result, the result,
// 0, the address of a byte that is 0 until the process attaches a segment, and another
// environment for an exec, or 0. Without a result, the program's call goes on to the kernel.
inline constexpr long kLeaveCall = SYS_tuxcall;

// With this as its third argument, that call becomes a marked one whose number is the sixth, and whose own
// third comes fourth. The visit goes on after it. The thread sleeps under the program's mask. A signal stays
// pending, and a restart gives EINTR for an ioctl, or else the kernel's own code.
// With a nonzero fifth, a process's only thread gets EAGAIN instead if a signal is pending already.
inline constexpr long kOnlyToCall = -1;

// The start of the resident shim's image. Offsets are from this header.
struct ResidentHeader {
  uint32_t entry;
  uint32_t shortcut;
  uint32_t code_size;  // in whole pages; the word after them is the tracer's
  uint32_t size;       // with the data that starts as zeros
};

// The resident shim's thread-local variables, which lie on each side of the thread pointer.
struct alignas(64) ResidentThread {
  std::byte before[256];
  uint64_t pointer;  // to itself
  std::byte after[256];
};

}  // namespace keyspan::shim
