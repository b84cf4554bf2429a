#pragma once

#include <poll.h>

#include <span>

#include "os/event_loop.h"
#include "os/spare_cores.h"
#include "spread/eagerness.h"

namespace keyspan::spread {

// A poll that stays awake while a worker's calls follow each other closely.
class Poller {
 public:
  void note(const Message& message) { eagerness_.note(message, clock_.now()); }

  void wait(std::span<pollfd> watched, int timeout_ms) {
    for (Time now = clock_.now(); timeout_ms != 0 && now < eagerness_.until() && spare_cores_.any(now);
         now = clock_.now()) {
      if (poll(watched.data(), watched.size(), 0) != 0) return;
      spare_cores_.give_way();
    }
    poll(watched.data(), watched.size(), timeout_ms);
  }

 private:
  os::SystemClock clock_;
  Eagerness eagerness_;
  os::SpareCores spare_cores_{clock_};
};

}  // namespace keyspan::spread
