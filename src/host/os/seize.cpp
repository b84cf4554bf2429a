#include "os/seize.h"

#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <ctime>

#include "base/check.h"

namespace keyspan::os {
namespace {

constexpr timespec kPatience{.tv_nsec = 1'000'000};

// The kernel restarts an interrupted PTRACE_SEIZE whatever the handler's flags. So this makes the restarted
// call name no thread.
void abandon_seize(int /*signal*/, siginfo_t* /*info*/, void* context) {
  greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  if (registers[REG_RAX] != SYS_ptrace || registers[REG_RDI] != PTRACE_SEIZE) return;
  const bool at_syscall = std::memcmp(reinterpret_cast<const void*>(registers[REG_RIP]), "\x0f\x05", 2) == 0;
  if (at_syscall) registers[REG_RSI] = 0;
}

timer_t make_timer() {
  struct sigaction action{};
  action.sa_sigaction = abandon_seize;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  sigevent event{.sigev_signo = SIGRTMIN, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGRTMIN);
  timer_t timer{};
  KS_CHECK(sigaction(SIGRTMIN, &action, nullptr) == 0 &&
           pthread_sigmask(SIG_UNBLOCK, &signals, nullptr) == 0 &&
           timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
  return timer;
}

// A timer is its process's, so it would outlast its thread, and count against RLIMIT_SIGPENDING for ever.
struct ThreadTimer {
  ThreadTimer() = default;
  ThreadTimer(const ThreadTimer&) = delete;
  ~ThreadTimer() { timer_delete(id); }

  timer_t id = make_timer();
};

}  // namespace

bool seize_promptly(pid_t thread, long options) {
  thread_local const ThreadTimer timer;
  const itimerspec repeating{kPatience, kPatience};  // the first signal may come before the call
  const itimerspec off{};
  timer_settime(timer.id, 0, &repeating, nullptr);
  const bool seized = ptrace(PTRACE_SEIZE, thread, 0, options) == 0;
  timer_settime(timer.id, 0, &off, nullptr);
  return seized;
}

}  // namespace keyspan::os
