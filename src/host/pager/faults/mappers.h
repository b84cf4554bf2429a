#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>

#include "os/workers.h"

namespace keyspan::pager {

// Requests that give a process access to pages, and the waking of the thread that waits for them.
class MapJob {
 public:
  MapJob(std::function<void()> map, std::function<void()> wake)
      : map_(std::move(map)), wake_(std::move(wake)) {}

  // For a worker. It does nothing after a withdrawal.
  void run();

  // Unless it has begun, only wakes the thread, which then faults again. Returns has_ended().
  bool withdraw();

  // Whether it will make no more requests.
  bool has_ended() const { return stage_ == Stage::Ended; }
  bool is_running() const { return stage_ == Stage::Running; }

 private:
  enum class Stage : uint8_t { Queued, Running, Ended };

  bool leave_queue(Stage next);

  std::function<void()> map_;
  std::function<void()> wake_;
  std::atomic<Stage> stage_ = Stage::Queued;
};

// The threads that map long runs, and their queue. It holds at most one job for each address space, and no
// page waits for it, since a queued job can be withdrawn.
class Mappers {
 public:
  Mappers(os::EventLoop& loop, size_t threads) : workers_(loop, threads) {}

  bool accepts() const { return workers_.available() && !is_stuck_; }
  bool is_busy() const { return workers_.unfinished() > 0; }
  bool needed_for(size_t bytes) const { return workers_.needed_for(bytes); }

  // `done` runs on the loop, once a worker has made or skipped the job.
  void add(const std::shared_ptr<MapJob>& job, std::function<void()> done = [] {});

  // A program can keep a mapper waiting for its address space's lock. If none has come back since the last
  // sweep, the queue is withdrawn, and no job is accepted until one does.
  void sweep();

 private:
  void on_return();

  std::deque<std::shared_ptr<MapJob>> jobs_;  // oldest first; some may have ended
  bool has_progressed_ = true;                // since the last sweep
  bool is_stuck_ = false;
  os::Workers workers_;
};

}  // namespace keyspan::pager
