#pragma once

#include <linux/sched.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace keyspan::os {

// The kernel's sched_attr, by default for the calling thread. Debian 12's C library has no wrappers.
struct Scheduling {
  static Scheduling present() {
    Scheduling scheduling;
    syscall(SYS_sched_getattr, 0, &scheduling, sizeof(scheduling), 0);
    return scheduling;
  }

  // Programs wait for the agent, so when it wakes it should take a core from them at once. A short slice
  // makes the scheduler do that, and the weight keeps a fair share for it among many busy programs. Its
  // threads and children inherit neither.
  static Scheduling of_agent() { return {.flags = SCHED_FLAG_RESET_ON_FORK, .nice = -15, .slice = 200'000}; }

  // Returns -1 and sets errno if it is refused.
  long apply(pid_t thread = 0) const { return syscall(SYS_sched_setattr, thread, this, 0); }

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
