#pragma once

#include <functional>
#include <vector>

#include "os/workers.h"

namespace keyspan::programs {

// Sends threads their wake signals. Waking a thread on an idle core is the dearest step of a call, so when a
// turn of the loop has many to wake and a core is spare, another thread wakes most of them.
class Waker {
 public:
  struct Target {
    pid_t host_pid = 0;
    pid_t host_tid = 0;
    uint64_t name = 0;  // the owner's, for on_failure
  };

  Waker(os::EventLoop& loop, std::function<void(const Target&)> on_failure)
      : loop_(loop), on_failure_(std::move(on_failure)), workers_(loop, 1) {}

  static bool wake_now(const Target& target);

  // Now, or soon after the next flush().
  void wake(const Target& target);
  void flush();

  // Calls `done` once every earlier wake has been sent, at once if so.
  void when_sent(std::function<void()> done);

 private:
  os::EventLoop& loop_;
  std::function<void(const Target&)> on_failure_;
  size_t since_flush_ = 0;
  std::vector<Target> deferred_;
  size_t batches_out_ = 0;
  os::Workers workers_;
};

}  // namespace keyspan::programs
