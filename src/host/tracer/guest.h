#pragma once

#include <sys/types.h>

#include <atomic>

namespace keyspan::tracer {

// The ids that a worker from another node had there, which its tracer gives in place of this machine's.
struct Guest {
  struct Circle {
    std::atomic<pid_t> here;  // as the tracer numbers it
    pid_t at_origin = 0;
  };

  pid_t pid = 0;
  std::atomic<pid_t> host_pid;
  std::atomic<pid_t> parent;
  Circle group;
  Circle session;
};

// In memory that the caller shares with a tracer that it forks afterwards.
Guest& make_guest();

// Null in the tracer of a `keyspan run`.
const Guest* own_guest();

}  // namespace keyspan::tracer
