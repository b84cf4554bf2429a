#include "programs/waker.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "os/proc.h"

namespace keyspan::programs {
namespace {

constexpr uint64_t kWakeSet = uint64_t{1} << (kWakeSignal - 1);

int take_pending_wakes() {
  const timespec no_wait{};
  int count = 0;
  while (syscall(SYS_rt_sigtimedwait, &kWakeSet, nullptr, &no_wait, sizeof(kWakeSet)) == kWakeSignal) ++count;
  return count;
}

// Moves on a little at each reading, so that wakes are close however busy the machine is.
class SteppingClock final : public Clock {
 public:
  Time now() const override { return Time(1s) + 1us * ++readings_; }
  WallTime wall() const override { return {}; }

 private:
  mutable std::atomic<int64_t> readings_ = 0;
};

TEST(Waker, EachSignalIsSentOnceByTheTimeOfAFlush) {
  std::thread([] {}).join();  // glibc unblocks this signal when it starts a process's second thread
  syscall(SYS_rt_sigprocmask, SIG_BLOCK, &kWakeSet, nullptr, sizeof(kWakeSet));
  const SteppingClock clock;
  Waker waker(clock);
  Slot slot{};
  for (int round = 0; round < 2000; ++round) {
    const int count = 1 + round % 7;
    for (int i = 0; i < count; ++i) waker.wake({getpid(), gettid(), &slot}, true);
    waker.flush();
    ASSERT_EQ(take_pending_wakes(), count);
  }
  EXPECT_GT(os::threads_of(getpid()).size(), 1);
}

TEST(Waker, SlotSaysWhenNoSignalCouldBeSent) {
  const SteppingClock clock;
  Waker waker(clock);
  std::array<Slot, 50> slots{};
  for (Slot& slot : slots) waker.wake({getpid(), INT32_MAX, &slot}, true);
  waker.flush();
  for (const Slot& slot : slots) EXPECT_EQ(slot.progress, Progress::DoneWithoutSignal);
}

}  // namespace
}  // namespace keyspan::programs
