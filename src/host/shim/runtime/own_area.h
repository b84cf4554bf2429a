#pragma once

// Where Keyspan asks for its own mappings in a program. Left to choose, the kernel would put them in the hole
// that the program has just found, with mmap and munmap, for a segment.

#include <sys/mman.h>

#include <atomic>
#include <cstdint>

#include "abi/own_area.h"
#include "shim/runtime/kernel.h"

namespace keyspan::shim {

// A hint for mmap, just below the executable, which the sanitizers leave to the program. It is as random as
// the caller's own address, and half the area away from it, since the resident shim lies in this area itself.
inline uintptr_t own_address(uint64_t size) {
  constexpr uint64_t kPage = 4096;
  static constinit std::atomic<uint64_t> pages = 0;
  const uint64_t first =
      reinterpret_cast<uintptr_t>(&pages) / kPage + pages.fetch_add((size + kPage - 1) / kPage);
  return kOwnArea + (first * kPage + kOwnAreaSize / 2) % kOwnAreaSize;
}

// Returns the address, or -errno. Brief mappings use the area up, and then it comes round to those that last.
inline long map_in_own_area(uint64_t size, int access, int flags, long fd, long offset) {
  constexpr uint64_t kLongestSkip = uint64_t{1} << 36;  // so much is free between the area and the executable
  for (uint64_t skip = size; skip <= kLongestSkip; skip *= 2) {
    const long start =
        raw(SYS_mmap, own_address(skip), size, access, flags | MAP_FIXED_NOREPLACE, fd, offset);
    if (start != -EEXIST) return start;
  }
  return -ENOMEM;
}

// The same, but elsewhere if it must be.
inline long map_own(uint64_t size, int access, int flags, long fd = -1, long offset = 0) {
  const long start = map_in_own_area(size, access, flags, fd, offset);
  return failed(start) ? raw(SYS_mmap, 0, size, access, flags, fd, offset) : start;
}

}  // namespace keyspan::shim
