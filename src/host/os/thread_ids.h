#pragma once

#include <sys/types.h>

#include <chrono>
#include <unordered_map>

#include "os/fd.h"

namespace keyspan::os {

// Translates thread ids from a pid namespace below the caller's. Needs CAP_SYS_ADMIN.
class ThreadIds {
 public:
  explicit ThreadIds(Fd pid_namespace) : namespace_(std::move(pid_namespace)) {}

  // The caller's id for the thread that the namespace numbers `inner`, or 0 if there is none. The first
  // time for each thread, this waits for a short-lived process.
  pid_t find(pid_t inner);

  // The same, but 0 for a thread that find() has not met.
  pid_t recall(pid_t inner);

 private:
  struct Known {
    pid_t outer = 0;
    ino_t life = 0;  // of /proc/OUTER, which differs for a later thread with that id
    std::chrono::steady_clock::time_point checked;
  };

  Fd namespace_;
  std::unordered_map<pid_t, Known> known_;
};

}  // namespace keyspan::os
