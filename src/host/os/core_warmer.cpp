#include "os/core_warmer.h"

#include <linux/futex.h>

#include <atomic>
#include <thread>

#include "base/time.h"
#include "os/scheduling.h"

namespace keyspan::os {
namespace {

constexpr int kNoCore = -1;
constexpr int kAsleep = -2;
constexpr int kEnd = -3;

constexpr Duration kLongestSpin = 300us;
constexpr timespec kDormantAfter{.tv_nsec = Duration(5ms).count()};

// Bridges the gap to the next call. It is a count, so that the woken thread's turn does not use it up.
const int kLingeringYields = getenv("KS_LINGER") ? atoi(getenv("KS_LINGER")) : 64;

}  // namespace

class CoreWarmer::Spinner {
 public:
  void order(int wish) {
    if (wish_.exchange(wish) == kAsleep) syscall(SYS_futex, &wish_, FUTEX_WAKE_PRIVATE, 1);
  }

  void release() {
    if (int core = wish_; core >= 0) wish_.compare_exchange_strong(core, kNoCore);
  }

  // While dormant it has the usual priority, or a busy machine would put off the end of its process.
  void run() {
    while (await_order(nullptr) != kEnd) {
      if (Scheduling{.policy = SCHED_IDLE}.apply() != 0) return;
      for (int core = wish_; core >= 0; core = await_order(&kDormantAfter)) spin_on(core);
      Scheduling().apply();
    }
  }

 private:
  int await_order(const timespec* limit) {
    int none = kNoCore;
    if (wish_.compare_exchange_strong(none, kAsleep) || none == kAsleep)
      syscall(SYS_futex, &wish_, FUTEX_WAIT_PRIVATE, kAsleep, limit);
    return wish_;
  }

  void spin_on(int core) {
    cpu_set_t only{};
    CPU_SET(core, &only);
    if (sched_getcpu() != core && sched_setaffinity(0, sizeof(only), &only) != 0) return release();
    const auto limit = std::chrono::steady_clock::now() + kLongestSpin;
    while (wish_ == core) {
      if (std::chrono::steady_clock::now() >= limit) release();
      sched_yield();
    }
    for (int i = 0; i < kLingeringYields && wish_ == kNoCore; ++i) sched_yield();
  }

  std::atomic<int> wish_ = kNoCore;
};

CoreWarmer::~CoreWarmer() {
  if (spinner_) spinner_->order(kEnd);
}

void CoreWarmer::warm(int core) {
  if (!spinner_) {
    spinner_ = std::make_shared<Spinner>();
    try {
      std::thread(&Spinner::run, spinner_).detach();
    } catch (const std::system_error&) {
      return;  // speed is not worth the memory reserve
    }
  }
  spinner_->order(core);
}

void CoreWarmer::release() {
  if (spinner_) spinner_->release();
}

}  // namespace keyspan::os
