#pragma once

#include <atomic>

#include "os/workers.h"

namespace keyspan::os {

// Makes a strained loop's system calls that only send something, in order. Each of those wakes a thread
// elsewhere, and together they take a third of a busy agent's time.
class OutputThread {
 public:
  explicit OutputThread(EventLoop& loop) : worker_(loop, std::min<size_t>(Workers::worthwhile(), 1)) {}

  bool is_needed() const { return worker_.needed_for(0); }
  bool is_needed_for(size_t sends) const { return sends >= kFewestSends && is_needed(); }

  // The batches that it has yet to finish.
  uint32_t backlog() const { return backlog_; }

  // As Workers::run.
  void run(std::function<void()> batch, std::function<void()> done) {
    ++backlog_;
    worker_.run(
        [this, batch = std::move(batch)] {
          batch();
          if (--backlog_ == 0) backlog_.notify_one();
        },
        std::move(done));
  }

  void await_backlog() const {
    for (uint32_t left = backlog_; left != 0; left = backlog_) backlog_.wait(left);
  }

 private:
  static constexpr size_t kFewestSends = 3;  // a hand-over costs as much as one

  std::atomic<uint32_t> backlog_ = 0;
  Workers worker_;
};

}  // namespace keyspan::os
