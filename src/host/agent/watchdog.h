#pragma once

#include <atomic>
#include <thread>

#include "os/event_loop.h"

namespace keyspan::agent {

// Aborts the agent if its loop makes no turn for `patience`, so that it is started again. Time during which
// the whole process is stopped or frozen does not count: such an agent may go on, and hand its pages back.
class Watchdog final : public os::Task {
 public:
  Watchdog(os::EventLoop& loop, Duration patience);
  ~Watchdog() override;

  bool poll() override;
  Time prepare_to_sleep() override;

 private:
  void watch(const std::stop_token& stop, Duration patience);

  os::EventLoop& loop_;
  std::atomic<bool> turned_ = true;
  std::jthread thread_;
};

}  // namespace keyspan::agent
