#pragma once

// The seccomp filter cannot tell libc from other libraries or from generated code, so it does not report the
// calls by which those could disturb a segment. From a process's first shmat on, the tracer therefore
// inspects all such code before it runs, and stops the process at every call if any of it may make one.

#include <sys/syscall.h>

#include <cstdint>

namespace keyspan::shim {

// Linux has never implemented these calls. The arguments of the first are the start and the length of the
// memory to inspect, an address in libc, the function by which the loader announces changes, and one that it
// is to call instead, or 0. The result is kHarmless, kFollowed, or an address to give to the second, which
// fails with ENOTSUP under a debugger.
inline constexpr int kInspectCall = SYS_afs_syscall;
inline constexpr int kFollowCall = SYS_vserver;

inline constexpr long kHarmless = 0;
inline constexpr long kFollowed = 1;  // the tracer sees every call of this process

// No code disturbs a segment, but some may set a handler that has no guard. Given this and the address of the
// pager::DoorSign, the second call only has the tracer lead such handlers to their latches.
inline constexpr long kSetsHandlers = 2;

inline constexpr uint64_t kAllMemory = UINT64_MAX;

// The sixth argument of the first.
enum class Sought : uint8_t {
  SegmentCalls,
  Stats,          // in libraries, by a number that is in the code
  PossibleStats,  // also by a number that is not
  SignalActions,  // rt_sigaction, by a number that is in the code, and in the executable too
  LibcWaits       // which are then led to the detours at the first argument; see shim/locks/libc_waits.h
};

// Whether a library may have made a stat that nothing saw. False if none has been loaded since the last call.
bool may_have_unseen_stats(Sought sought);
void note_new_library();

// These two end the process if it must be followed and cannot be. Call the first once the door is guarded.
void inspect_all_code();
void inspect_new_code(uintptr_t start, uint64_t length);

// A hint for an mmap that has none. It puts code among the addresses whose calls the filter does report.
uintptr_t place_for(uint64_t length, int access, int flags);
bool is_placed_code(uintptr_t address);

}  // namespace keyspan::shim
