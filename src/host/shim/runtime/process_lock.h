#pragma once

#include <atomic>
#include <ctime>

#include "shim/runtime/kernel.h"

namespace keyspan::shim {

inline void pause_briefly() {
  const timespec time{0, 200'000};
  raw(SYS_nanosleep, &time, nullptr);
}

// A lock for rare work. It holds its owner's pid, so that a child of fork does not wait for its parent's
// thread.
class ProcessLock {
 public:
  class Held {
   public:
    explicit Held(ProcessLock& lock) : lock_(lock) {
      const long self = raw(SYS_getpid);
      while (lock_.owner_.exchange(self) == self) pause_briefly();
    }
    Held(const Held&) = delete;
    ~Held() { lock_.owner_ = 0; }

   private:
    ProcessLock& lock_;
  };

 private:
  std::atomic<long> owner_ = 0;
};

}  // namespace keyspan::shim
