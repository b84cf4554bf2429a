#pragma once

#include <mutex>
#include <vector>

#include "fuse/mount.h"
#include "os/workers.h"

namespace keyspan::fuse {

// Answers a mount's ioctls, from another thread while the loop is full. Each answer wakes a program, which
// takes a fifth of such a loop's time. To that program, an answer that waits here is like a late wake-up.
//
// Destroy it before the mount, which must stay connected meanwhile.
class Answerer {
 public:
  Answerer(os::EventLoop& loop, Mount& mount)
      : loop_(loop), mount_(mount), worker_(loop, os::Workers::one_if_allowed()) {}
  ~Answerer() { await_answers(); }

  void answer_ioctl(RequestId request, int32_t result, std::span<const std::byte> data);

  // Returns once the kernel has every answer.
  void await_answers() { worker_.await_work(); }

 private:
  struct Answer {
    RequestId request = 0;
    int32_t result = 0;
    size_t size = 0;
  };

  struct Batch {
    std::vector<Answer> answers;
    std::vector<std::byte> data;  // theirs, joined
  };

  Duration write_all();

  os::EventLoop& loop_;
  Mount& mount_;

  std::mutex mutex_;  // guards the next two
  Batch waiting_;
  bool is_writing_ = false;  // a job will see what is added

  Batch writing_;  // the worker's
  os::Workers worker_;
};

}  // namespace keyspan::fuse
