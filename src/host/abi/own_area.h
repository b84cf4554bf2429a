#pragma once

// The addresses at which Keyspan keeps its own mappings in a program.

#include <cstdint>

namespace keyspan {

inline constexpr uintptr_t kOwnArea = 0x5500'0000'0000;
inline constexpr uint64_t kOwnAreaSize = uint64_t{1} << 38;

constexpr bool is_in_own_area(uint64_t address) { return address - kOwnArea < kOwnAreaSize; }

}  // namespace keyspan
