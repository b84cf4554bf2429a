#pragma once

// The shared libc makes its futex calls inline. At a process's first shmat, the tracer leads those that may
// be shared waits or wakes to the shim; see tracer/wait_sites.h.

#include <cstddef>

namespace keyspan::shim {

inline constexpr size_t kDetourSize = 128;
inline constexpr size_t kDetourRoom = 256 * kDetourSize;

// That many bytes of `int3` for the tracer's detours. The last 8 bytes of each give an unwinder its place in
// libc. Two entries follow, a detour's size apart:
// - The first takes the place of a call of glibc's function in r10, and returns to the address in r11.
// - The second takes the place of a `syscall` instruction, and goes on at the address in rcx.
extern "C" [[gnu::visibility("hidden")]] void keyspan_wait_detours();

}  // namespace keyspan::shim
