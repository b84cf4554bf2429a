#pragma once

// What every FUSE server of Keyspan's does with /dev/fuse.

#include <cstdint>
#include <cstring>
#include <span>

#include "base/check.h"
#include "os/fd.h"

namespace keyspan::fuse {

inline constexpr uint32_t kMinorVersion = 35;  // the first with FOPEN_NOFLUSH

// Both throw std::system_error. The mount is attached to no folder, and its descriptor is its root.
os::Fd open_device();
os::Fd mount_on(int device, bool is_read_only, uint32_t largest_read = UINT32_MAX);

template <class Body>
Body parse(std::span<const std::byte> bytes) {
  Body body;
  KS_CHECK(bytes.size() >= sizeof(body));
  std::memcpy(&body, bytes.data(), sizeof(body));
  return body;
}

// Answers a request. If the kernel refuses that, errno says why.
bool send(int device, uint64_t request, int error, std::span<const std::byte> first = {},
          std::span<const std::byte> second = {});

}  // namespace keyspan::fuse
