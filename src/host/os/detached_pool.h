#pragma once

#include <functional>
#include <memory>

#include "os/event_loop.h"

namespace keyspan::os {

// Threads for work that a program can stall for ever. Unlike Workers, no job waits behind another, and
// nobody waits for a job.
class DetachedPool {
 public:
  // The end of each job wakes the loop.
  explicit DetachedPool(EventLoop& loop);
  ~DetachedPool();

  // The job must own all that it uses. False if no thread could be started for it.
  bool run(std::function<void()> job);

 private:
  struct Shared;

  std::shared_ptr<Shared> shared_;
  EventLoop::Watch watch_;
};

}  // namespace keyspan::os
