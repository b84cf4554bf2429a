#pragma once

// What sets apart a segment that stands for a named POSIX semaphore. Needs no C++ runtime.

namespace keyspan::sysv {

// A flag of shmget, which stays in the mode. Listings leave such a segment out, so ipcrm does not find it.
inline constexpr int kNamedSemaphore = 1 << 24;

// A command of shmctl, for such a segment: IPC_RMID, except that only the first succeeds.
inline constexpr int kUnlinkSemaphore = 0x6b73;

}  // namespace keyspan::sysv
