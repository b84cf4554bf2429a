#pragma once

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace keyspan::os {

// The kernel's sched_attr, for the calling thread. Debian 12's C library has no wrappers.
struct Scheduling {
  static Scheduling present() {
    Scheduling scheduling;
    syscall(SYS_sched_getattr, 0, &scheduling, sizeof(scheduling), 0);
    return scheduling;
  }

  // Returns -1 and sets errno if it is refused.
  long apply() const { return syscall(SYS_sched_setattr, 0, this, 0); }

  uint32_t size = sizeof(Scheduling);
  uint32_t policy = SCHED_OTHER;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t slice = 0;  // nanoseconds
  uint64_t deadline = 0;
  uint64_t period = 0;
};

}  // namespace keyspan::os
