#pragma once

// The shim's own way to the kernel. Everything here is async-signal-safe and leaves errno alone.

#include <sys/syscall.h>

#include <cerrno>
#include <csignal>
#include <cstdint>
#include <ctime>

#include "abi/entry_protocol.h"

// Marks a function that replaces libc's. Everything else in the shim is hidden.
#define KS_EXPORT extern "C" __attribute__((visibility("default")))

namespace keyspan::shim {

inline constexpr uintptr_t kPageSize = 4096;

inline long raw_words(long number, long a = 0, long b = 0, long c = 0, long d = 0, long e = 0, long f = 0) {
  register long r10 asm("r10") = d;
  register long r8 asm("r8") = e;
  register long r9 asm("r9") = f;
  asm volatile("syscall"
               : "+a"(number)
               : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9)
               : "rcx", "r11", "memory");
  return number;
}

// Makes a system call from integers and pointers. Returns its result, or -errno.
template <class... Arguments>
long raw(long number, Arguments... arguments) {
  return raw_words(number, (long)arguments...);
}

// The same, until it is not interrupted. A stop, a freeze or a handler's guard can do that even inside a
// call.
template <class... Arguments>
long persist(long number, Arguments... arguments) {
  long result = -EINTR;
  while (result == -EINTR) result = raw(number, arguments...);
  return result;
}

// As raw, for a call that the seccomp filter would otherwise send to the tracer.
template <class... Arguments>
long marked(long number, Arguments... arguments) {
  const long words[5] = {(long)arguments...};
  register long r10 asm("r10") = words[3];
  register long r8 asm("r8") = words[4];
  asm volatile("lea 1f(%%rip), %%r9d\n or %[mark], %%r9\n syscall\n 1:"
               : "+a"(number)
               : "D"(words[0]), "S"(words[1]), "d"(words[2]), "r"(r10),
                 "r"(r8), [mark] "r"(warden::mark_of(0))
               : "rcx", "r9", "r11", "cc", "memory");
  return number;
}

inline bool failed(long result) { return result < 0 && result > -4096; }

// Turns a result or -errno into libc's convention.
inline long to_libc(long result) {
  if (!failed(result)) return result;
  errno = static_cast<int>(-result);
  return -1;
}

inline int64_t monotonic_nanoseconds() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

// The kernel's signal set.
using SignalSet = uint64_t;
constexpr SignalSet signal_bit(int signal) { return SignalSet{1} << (signal - 1); }

}  // namespace keyspan::shim
