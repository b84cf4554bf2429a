#pragma once

#include <functional>
#include <memory>

#include "os/event_loop.h"

namespace keyspan::pager {

// Threads for work that a program can stall for ever. Unlike os::Workers, no job waits behind another, and
// nobody waits for a job.
class DetachedPool {
 public:
  // The end of each job wakes the loop.
  explicit DetachedPool(os::EventLoop& loop);
  ~DetachedPool();

  // The job must own all that it uses. False if no thread could be started for it.
  bool run(std::function<void()> job);

 private:
  struct Shared;

  std::shared_ptr<Shared> shared_;
  os::EventLoop::Watch watch_;
};

}  // namespace keyspan::pager
