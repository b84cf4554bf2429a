#pragma once

// Where the kernel loads an executable. The seccomp filter tells its calls from libraries' by this alone.

#include <cstdint>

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

}  // namespace keyspan::tracer
