#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <mutex>
#include <thread>

#include "base/time.h"
#include "programs/slot.h"

namespace keyspan::programs {

// False if the thread is gone, or has too many signals pending.
bool send_wake_signal(pid_t host_pid, pid_t host_tid);

// Wakes threads whose results are ready. Rousing an idle core costs the sender more than the rest of a call
// does, so while wakes come thick and fast and cores are spare, a second thread sends them.
class Waker {
 public:
  struct Wake {
    pid_t host_pid = 0;
    pid_t host_tid = 0;
    Slot* slot = nullptr;  // must last until flush()
  };

  explicit Waker(const Clock& clock) : clock_(clock) {}
  ~Waker();

  void wake(const Wake& wake, bool cores_are_spare);

  // Returns once every signal so far has been sent.
  void flush();

 private:
  void rouse_helper();
  void help();

  const Clock& clock_;
  Time last_wake_;
  std::thread helper_;

  // The loop fills the ring. Whoever holds `sending_` empties it.
  std::array<Wake, 1024> ring_;
  alignas(64) std::atomic<uint32_t> written_ = 0;
  alignas(64) std::atomic<uint32_t> sent_ = 0;
  std::mutex sending_;
  alignas(64) std::atomic<bool> helping_ = false;  // cleared by the helper before its last look at the ring
  std::atomic<bool> stopping_ = false;
};

}  // namespace keyspan::programs
