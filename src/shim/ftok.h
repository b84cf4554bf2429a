#pragma once

#include <cstdint>

namespace keyspan::shim {

// The eight bits of an ftok key that libc takes from the device number, which differs between machines for
// one file on a shared file system. They come from the inode number's upper part instead.
constexpr uint8_t ftok_device(uint64_t inode) {
  uint8_t upper = 0;
  for (uint64_t rest = inode >> 16; rest != 0; rest >>= 8) upper ^= rest;
  return upper;
}

}  // namespace keyspan::shim
