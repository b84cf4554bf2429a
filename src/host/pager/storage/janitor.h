#pragma once

#include "base/blocks.h"
#include "os/workers.h"

namespace keyspan::pager {

// Gives idle blocks back to the kernel. It uses a thread even on one core, as the loop must not wait.
class Janitor {
 public:
  explicit Janitor(os::EventLoop& loop) : worker_(loop, 1) {}

  // Needs no deadline: the loop turns at least once a second.
  void poll(Time now) {
    if (now < next_) return;
    next_ = now + kPeriod;
    if (idle_block_bytes() == 0) return;
    worker_.run(release_idle_blocks, [this, due = std::exchange(next_, kNever)] { next_ = due; });
  }

 private:
  static constexpr Duration kPeriod = 500ms;

  Time next_;
  os::Workers worker_;
};

}  // namespace keyspan::pager
