#pragma once

// Futex calls on a word in a segment. See pager/futex/futex_watch.h for how sleepers are woken.

#include <linux/futex.h>
#include <sys/syscall.h>

#include <optional>

#include "abi/marshal.h"

namespace keyspan::shim {

// Newer than some systems' headers.
inline constexpr int kFutexWaitv = 449;
inline constexpr int kFutexWake = 454;
inline constexpr int kFutexWait = 455;
inline constexpr int kFutexRequeue = 456;

// The kernel gives EFAULT if a view's page leaves just as it looks the futex up, so the call is made again.
inline constexpr int kTriesOnView = 4;

// Whether the call needs care if its word is in a segment.
constexpr bool may_reach_other_nodes(const programs::SystemCall& call) {
  if (call.number != SYS_futex)
    return call.number == kFutexWaitv || (call.number >= kFutexWake && call.number <= kFutexRequeue);
  const long operation = call.arguments[1] & FUTEX_CMD_MASK;
  if ((call.arguments[1] & FUTEX_PRIVATE_FLAG) != 0) return false;
  return (operation != FUTEX_WAIT && operation != FUTEX_WAIT_BITSET) ||
         (call.arguments[2] & FUTEX_WAITERS) != 0;
}

// Whether the call is a wait that the kernel would not refuse for its operation, bits or alignment.
constexpr bool is_plain_wait(const programs::SystemCall& call) {
  const auto& [word, operation, expected, timeout, unused, bits] = call.arguments;
  const auto command = static_cast<int>(operation);
  const bool for_bits =
      (command & ~FUTEX_CLOCK_REALTIME) == FUTEX_WAIT_BITSET && static_cast<uint32_t>(bits) != 0;
  return call.number == SYS_futex && (command == FUTEX_WAIT || for_bits) && word % sizeof(uint32_t) == 0;
}

// Takes any system call. Returns its value or -errno if it was such a call, and has been made or refused.
std::optional<long> segment_futex(const programs::SystemCall& call);

// The same for a wait that segment_futex() has left. It makes only futex calls, so any sandbox allows it.
std::optional<long> segment_futex_wait(const programs::SystemCall& call);

// Makes a system call, and returns its value or -errno. This is the form of glibc's own function for that.
using CallMaker = long (*)(long a, long b, long c, long d, long e, long f, long number);
long make_plainly(long a, long b, long c, long d, long e, long f, long number);

// Makes one of the shared libc's own calls; see libc_waits.h.
long libc_futex(const programs::SystemCall& call, CallMaker make);

}  // namespace keyspan::shim
