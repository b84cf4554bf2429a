#pragma once

// The kernel keeps no deadline for these waits, so one that is restarted after a freeze would start its
// time-out again. The shim knows when the call began, and leaves a mark on the stack. The warden clears the
// mark and restarts the call with no time-out left. Then the shim waits for the true rest.

#include <cstdint>
#include <ctime>

namespace keyspan::shim {

// Its seconds are the mark, so once that is cleared it is the time-out for the restart.
using WaitMark = timespec;

// It lies within so many bytes above the stack pointer, which is less than a signal's frame.
inline constexpr uint64_t kWaitMarkReach = 256;

// `buffer` is the call's events or its set of signals, lest a mark that a longjmp left count for another
// call.
constexpr time_t wait_mark(uint64_t address, uint64_t buffer) {
  return static_cast<time_t>(0x4b53'7761'6974'7321 ^ address << 16 ^ buffer);
}

}  // namespace keyspan::shim
