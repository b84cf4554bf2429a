#pragma once

// Needs no C++ runtime.

#include <cstdint>

namespace keyspan::programs {

// The bytes at AT_RANDOM, which the kernel makes anew at each exec. No other process can read those of a
// privileged program, so a Hello whose image comes from them was sent by that very program.
struct ImageSecret {
  uint64_t halves[2] = {};

  uint64_t image() const { return (halves[0] ^ halves[1]) | 1; }
};

}  // namespace keyspan::programs
