#include "programs/waker.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <utility>

#include "os/scheduling.h"

namespace keyspan::programs {
namespace {

// Two wakes this close call for the helper, and it stays until there is a gap this long.
constexpr Duration kClose = 50us;
constexpr Duration kLinger = 300us;

void send(const Waker::Wake& wake) {
  if (!send_wake_signal(wake.host_pid, wake.host_tid)) wake.slot->progress.store(Progress::DoneWithoutSignal);
}

}  // namespace

bool send_wake_signal(pid_t host_pid, pid_t host_tid) {
  siginfo_t info{.si_signo = kWakeSignal, .si_code = SI_QUEUE};
  info.si_value.sival_int = kWakeValue;
  return syscall(SYS_rt_tgsigqueueinfo, host_pid, host_tid, kWakeSignal, &info) == 0;
}

Waker::~Waker() {
  if (!helper_.joinable()) return;
  stopping_ = true;
  rouse_helper();
  helper_.join();
}

void Waker::wake(const Wake& wake, bool cores_are_spare) {
  if (cores_are_spare && helping_ && written_ - sent_ < ring_.size()) {
    ring_[written_ % ring_.size()] = wake;
    ++written_;
    if (!helping_) flush();
    return;
  }
  send(wake);
  if (!cores_are_spare) return;
  const Time now = clock_.now();
  if (now - std::exchange(last_wake_, now) < kClose) rouse_helper();
}

void Waker::flush() {
  if (sent_ == written_) return;
  const std::lock_guard lock(sending_);
  for (const uint32_t end = written_; sent_ != end; ++sent_) send(ring_[sent_ % ring_.size()]);
}

void Waker::rouse_helper() {
  helping_ = true;
  helping_.notify_one();
  if (helper_.joinable()) return;
  helper_ = std::thread([this, scheduling = os::Scheduling::present()] {
    scheduling.apply();
    help();
  });
}

void Waker::help() {
  while (!stopping_) {
    helping_.wait(false);
    for (Time last = clock_.now(); clock_.now() - last < kLinger;) {
      if (sent_ == written_) {
        sched_yield();
      } else {
        flush();
        last = clock_.now();
      }
    }
    helping_ = false;
    flush();
  }
}

}  // namespace keyspan::programs
