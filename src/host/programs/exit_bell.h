#pragma once

#include <cstdint>
#include <vector>

namespace keyspan::programs {

// Tells of a process's end before anyone else can see it. A pidfd is too late: by then the dead process's
// pipes have read EOF.
//
// The bell is a real semaphore set. Each process leaves an adjustment of +1 on semaphore 0 and on the one
// for its pid, and the kernel applies both before it closes the process's files. Any user can ring or mute
// the bell, so it only says where to look: a ring is checked against /proc, and the pidfd has the last word.
class ExitBell {
 public:
  // Throws unless the calling thread is in the node's IPC namespace.
  ExitBell();

  uint16_t semaphore_for(int32_t pid) const {
    return values_.size() == 1 ? 0 : 1 + pid % (values_.size() - 1);
  }

  // The semaphores that have rung since the last call. One system call if there are none.
  std::vector<uint16_t> take();

 private:
  std::vector<uint16_t> values_;
};

}  // namespace keyspan::programs
