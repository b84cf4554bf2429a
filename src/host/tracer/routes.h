#pragma once

// The system calls that the seccomp filter sends to the tracer. A filter is the same for every program, and
// sees only a call's number, arguments and address. So it tells an executable's own calls from those of the
// shared libc, which the shim covers, by where the kernel loads an executable.

#include <cstdint>
#include <span>

#include "programs/marshal.h"

namespace keyspan::tracer {

// The upper halves of those addresses. A position-independent program without a loader is elsewhere, among
// the libraries.
inline constexpr uint32_t kFixedExecutables = 0;
inline constexpr uint32_t kFirstMovableExecutable = 0x5555;
inline constexpr uint32_t kLastMovableExecutable = 0x66ff;

constexpr bool is_in_executable(uint64_t address) {
  const uint32_t half = address >> 32;
  return half == kFixedExecutables || (half >= kFirstMovableExecutable && half <= kLastMovableExecutable);
}

constexpr bool are_in_executable(uint64_t start, uint64_t end) {
  return is_in_executable(start) && is_in_executable(end) && (start >> 32 == 0) == (end >> 32 == 0);
}

struct Route {
  // Holds if the argument's bits in `mask` are `value`.
  struct Test {
    unsigned argument = 0;
    uint32_t mask = 0;
    uint32_t value = 0;
  };

  int call = 0;
  Test tests[2] = {};
};

// No call that has its warden::mark_of is sent.
std::span<const Route> routes_from_anywhere();
std::span<const Route> routes_from_executables();

// Of a 32-bit program's calls, only these are sent.
inline constexpr int kSystemV32[] = {117, 393, 394, 395, 396, 397, 398, 399, 400, 401, 402, 420};
inline constexpr int kSignals32[] = {37, 178};  // kill and rt_sigqueueinfo

bool is_routed(const programs::SystemCall& call, uint64_t address);

}  // namespace keyspan::tracer
