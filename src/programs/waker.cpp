#include "programs/waker.h"

#include <sys/syscall.h>

#include <csignal>

#include "programs/slot.h"

namespace keyspan::programs {
namespace {

// Handing over costs about as much as one wake.
constexpr size_t kAtOnce = 1;
constexpr size_t kSmallestBatch = 3;

}  // namespace

bool Waker::wake_now(const Target& target) {
  siginfo_t info{.si_signo = kWakeSignal, .si_code = SI_QUEUE};
  info.si_value.sival_int = kWakeValue;
  return syscall(SYS_rt_tgsigqueueinfo, target.host_pid, target.host_tid, kWakeSignal, &info) == 0;
}

void Waker::wake(const Target& target) {
  if (++since_flush_ > kAtOnce) return deferred_.push_back(target);
  if (!wake_now(target)) on_failure_(target);
}

void Waker::flush() {
  static const bool no_help = getenv("KS_NOHELP");
  since_flush_ = 0;
  if (deferred_.size() < kSmallestBatch || no_help || !loop_.has_spare_core()) {
    for (const Target& target : deferred_) {
      if (!wake_now(target)) on_failure_(target);
    }
    return deferred_.clear();
  }
  ++batches_out_;
  auto batch = std::make_shared<std::vector<Target>>(std::exchange(deferred_, {}));
  workers_.run([batch] { std::erase_if(*batch, wake_now); },
               [this, batch] {
                 --batches_out_;
                 for (const Target& target : *batch) on_failure_(target);
               });
}

void Waker::when_sent(std::function<void()> done) {
  flush();
  if (batches_out_ == 0) return done();
  workers_.run([] {}, std::move(done));
}

}  // namespace keyspan::programs
