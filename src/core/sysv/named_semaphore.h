#pragma once

// What sets apart a segment that stands for a named POSIX semaphore. Needs no C++ runtime.

namespace keyspan::sysv {

// A flag of shmget, which stays in the mode. Listings leave such a segment out, so ipcrm does not find it.
inline constexpr int kNamedSemaphore = 1 << 24;

// A command of shmctl, for such a segment: IPC_RMID, except that only the first succeeds. It gives
// kWasListed in place of 0 if anyone has got its name, and so may have made a link for it.
inline constexpr int kUnlinkSemaphore = 0x6b73;
inline constexpr int kWasListed = 1;

// The text of such a link, which the segment's id follows.
inline constexpr char kListedLink[] = "listed by keyspan for ";

// The size in a shmget with that flag has the semaphore's first value above this many bits.
inline constexpr int kFirstValueShift = 32;

// A command of shmctl that gives that value, or EINVAL if it came from a snapshot without one.
inline constexpr int kGetFirstValue = 0x6b75;

// A shmget with that flag may have two more arguments: the semaphore's name, and its length.
inline constexpr unsigned kLongestSemaphoreName = 251;

// A command of shmctl that writes this. It is only for the owner and root.
inline constexpr int kGetSemaphoreName = 0x6b76;
struct SemaphoreName {
  unsigned owner = 0;
  char text[kLongestSemaphoreName + 1] = {};
};

// A command of shmctl that writes the next ids of such segments, from the given one on, and gives their
// number. It lists those whose names the caller may get.
inline constexpr int kListSemaphores = 0x6b77;
inline constexpr unsigned kMostListedSemaphores = 256;

}  // namespace keyspan::sysv
