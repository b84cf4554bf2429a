#pragma once

// The shared libc makes its futex calls inline. At a process's first shmat, the tracer leads those that may
// be shared waits or wakes to the shim; see tracer/wait_sites.h.

#include <cstddef>

namespace keyspan::shim {

inline constexpr size_t kDetourRoom = 6144;

// That many bytes of `int3` for the tracer's detours, and then their entry. It takes the place of a `syscall`
// instruction, and goes on at the address in rcx.
extern "C" [[gnu::visibility("hidden")]] void keyspan_wait_detours();

}  // namespace keyspan::shim
