#pragma once

// Two kinds of mutex need the kernel to know their owner, who may be on another machine. A robust one would
// never report EOWNERDEAD, and a priority-inheriting one would never be handed over.
//
// The preloaded shim refuses to initialise them in a segment. Without it nothing shows where a mutex is made,
// so a process may have robust mutexes or segments, whichever it asks for first.

#include <sys/syscall.h>

#include <cstdint>

namespace keyspan::shim {

// Linux has never implemented this call. The tracer has pthread_mutexattr_setrobust make it.
inline constexpr int kSetRobustCall = SYS_security;

// Returns what that function is to return.
long set_robust(uintptr_t attributes);

// Each says why if it gives false.
bool allows_robust_mutexes();
bool allows_segments();

// For set_robust_list. A list of an unknown layout counts as a robust mutex. glibc registers one in any case,
// so an unknown build of it only earns a message, once it also asks for a segment.
inline constexpr long kGlibcsRobustOffset = -32;
bool allows_robust_list(uintptr_t list);

}  // namespace keyspan::shim
