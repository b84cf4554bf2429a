#pragma once

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "os/event_loop.h"

namespace keyspan::os {

// Threads that take bulk copying and ciphering off the event loop. Each starts when first needed. All
// methods are for the loop's thread.
class Workers {
 public:
  // A fair share of this machine for page traffic: none on a single core, where a hand-over only costs.
  static size_t worthwhile();

  static size_t one_if_allowed() { return std::min<size_t>(worthwhile(), 1); }

  // Caps those, for the pools that are made later.
  static void limit(size_t most_threads);

  Workers(EventLoop& loop, size_t most_threads);

  // Waits for the work that has begun, and drops the rest.
  ~Workers();

  bool available() const { return most_threads_ > 0; }
  size_t unfinished() const { return unfinished_; }
  bool any_idle() const { return unfinished_ < most_threads_; }

  // Whether the job is long, or the loop has lately been awake more than asleep. A hand-over costs two
  // wake-ups, each of which may take a core from a program, so a loop that keeps up does a short job better
  // by itself.
  bool needed_for(size_t bytes) const { return available() && (bytes >= kLongJob || loop_.is_strained()); }

  // Runs `work` on a worker, then `done` on the loop, where both are destroyed. Work begins in the order
  // given, and must not throw. If no thread can be started, the caller does it.
  void run(std::function<void()> work, std::function<void()> done);

  // Returns once all the work has ended. It calls no `done`.
  void await_work();

  // Calls `done` for the work that has ended, which the loop would do in its next turn.
  void finish_jobs();

 private:
  static constexpr size_t kLongJob = size_t{512} << 10;
  static constexpr Duration kLinger = 300us;

  struct Job {
    std::function<void()> work;
    std::function<void()> done;
  };

  void serve();
  void linger(std::unique_lock<std::mutex>& lock);
  void do_job(Job job);

  EventLoop& loop_;
  const size_t most_threads_;
  Fd bell_;
  EventLoop::Watch watch_;
  size_t unfinished_ = 0;
  std::vector<std::thread> threads_;

  std::mutex mutex_;  // guards the members below
  std::condition_variable changed_;
  std::condition_variable job_ended_;
  std::deque<Job> waiting_;
  std::vector<Job> finished_;
  bool stopping_ = false;
  bool may_linger_ = false;              // there was a core to spare when the last job came
  std::atomic<bool> lingering_ = false;  // a thread polls this, and will take the next job without a wake-up
};

}  // namespace keyspan::os
