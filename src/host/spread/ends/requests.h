#pragma once

#include <linux/fuse.h>

#include <algorithm>

#include "fuse/device.h"

namespace keyspan::spread {

// The runner's end of its FUSE connection.
class Requests {
 public:
  int device() const { return device_.get(); }

  void close_device() { device_ = {}; }

  // The stand-in is its user's process, and may say anything.
  void answer(uint64_t request, int64_t error, std::span<const std::byte> body = {}) const {
    if (!fuse::send(device(), request, static_cast<int>(std::clamp<int64_t>(error, 0, EHWPOISON)), body))
      fuse::send(device(), request, EIO);
  }

  template <class Body>
  void give(uint64_t request, const Body& body) const {
    answer(request, 0, std::as_bytes(std::span(&body, 1)));
  }

  // Has those who poll an open file look at it again.
  void wake(uint64_t poller) const {
    fuse::send(device(), 0, -FUSE_NOTIFY_POLL, std::as_bytes(std::span(&poller, 1)));
  }

 private:
  os::Fd device_ = fuse::open_device();
};

}  // namespace keyspan::spread
