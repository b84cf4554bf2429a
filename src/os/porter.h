#pragma once

// Experiment: a polling thread that makes a saturated agent's outgoing system calls for it.

#include <sched.h>

#include <array>
#include <atomic>
#include <chrono>
#include <functional>
#include <thread>

namespace keyspan::os {

class Porter {
 public:
  bool wanted = false;

  void run(std::function<void()> job) {
    if (!started_) std::thread([this] { serve(); }).detach();
    started_ = true;
    while (given_ - done_ == jobs_.size()) sched_yield();
    jobs_[given_ % jobs_.size()] = std::move(job);
    ++given_;
    if (asleep_) given_.notify_one();
  }
  bool idle() const { return given_ == done_; }
  void drain() const {
    while (!idle()) sched_yield();
  }

 private:
  void serve() {
    for (uint32_t next = 0;; done_ = ++next) {
      const auto end = std::chrono::steady_clock::now() + std::chrono::microseconds(200);
      while (given_ == next) {
        if (std::chrono::steady_clock::now() < end) {
          sched_yield();
          continue;
        }
        asleep_ = true;
        given_.wait(next);
        asleep_ = false;
      }
      jobs_[next % jobs_.size()]();
    }
  }

  bool started_ = false;
  std::array<std::function<void()>, 1024> jobs_;
  alignas(64) std::atomic<uint32_t> given_;
  alignas(64) std::atomic<uint32_t> done_;
  std::atomic<bool> asleep_;
};

inline Porter& signal_porter = *new Porter;
inline Porter& send_porter = *new Porter;

}  // namespace keyspan::os
