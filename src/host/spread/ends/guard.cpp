#include "spread/ends/guard.h"

#include <ucontext.h>
#include <unistd.h>

#include <array>

#include "os/event_loop.h"
#include "spread/ends/parts.h"

extern "C" {
volatile sig_atomic_t keyspan_is_stale = 0;
long keyspan_guarded_call(long, long, long, long, long, long, long number);
void keyspan_window();
void keyspan_window_end();
void keyspan_cancelled();
void keyspan_leave_handler();
}

static_assert(keyspan::spread::kAskAgain == -85 && SYS_rt_sigreturn == 15);
asm(R"(
  .pushsection .text
keyspan_guarded_call:
  mov %rcx, %r10
  mov 8(%rsp), %rax
keyspan_window:
  cmpl $0, keyspan_is_stale(%rip)
  jne keyspan_cancelled
  syscall
keyspan_window_end:
  ret
keyspan_cancelled:
  mov $-85, %rax
  ret
keyspan_leave_handler:
  mov $15, %eax
  syscall
  .popsection
)");

namespace keyspan::spread {
namespace {

using shim::raw;

constexpr timespec kAlarmInterval{.tv_nsec = 5'000'000};
constexpr uint64_t kHasRestorer = 0x0400'0000;  // SA_RESTORER

std::array<siginfo_t, NSIG> caught;

greg_t address_of(void (*label)()) { return reinterpret_cast<greg_t>(label); }

void on_signal(int number, siginfo_t* info, void* context) {
  if (number != SIGALRM || info->si_code != SI_TIMER) caught[number] = *info;
  keyspan_is_stale = 1;
  greg_t& next = static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP];
  if (next >= address_of(keyspan_window) && next < address_of(keyspan_window_end))
    next = address_of(keyspan_cancelled);
}

void mask(int how, int signal) {
  const shim::SignalSet only = shim::signal_bit(signal);
  raw(SYS_rt_sigprocmask, how, &only, nullptr, sizeof only);
}

}  // namespace

// The shim's sigaction would put a handler of its own in between.
Interruption::Interruption(int signal) : signal_(signal) {
  const KernelAction action{reinterpret_cast<sighandler_t>(reinterpret_cast<uintptr_t>(on_signal)),
                            SA_SIGINFO | kHasRestorer, reinterpret_cast<uint64_t>(keyspan_leave_handler),
                            ~uint64_t{0}};
  raw(SYS_rt_sigaction, signal, &action, nullptr, sizeof action.mask);
  mask(SIG_UNBLOCK, signal);
}

Interruption::~Interruption() {
  mask(SIG_BLOCK, signal_);
  if (signal_ == SIGCONT || caught[signal_].si_signo == 0) return;
  shim::marked(SYS_rt_sigqueueinfo, getpid(), signal_, &caught[signal_]);
  caught[signal_] = {};
}

// The timer's signal is for the thread, and so merges with none that is sent to the process.
Guard::Guard(Time deadline) {
  keyspan_is_stale = 0;
  const auto at = std::chrono::nanoseconds(std::max(deadline.time_since_epoch(), 1ns));
  const itimerspec again_and_again{kAlarmInterval, {at / 1s, (at % 1s).count()}};
  sigevent event{.sigev_signo = SIGALRM, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();
  raw(SYS_timer_create, CLOCK_BOOTTIME, &event, &timer_);
  raw(SYS_timer_settime, timer_, TIMER_ABSTIME, &again_and_again, nullptr);
  if (caught[SIGCONT].si_signo != 0 || os::SystemClock().now() >= deadline) keyspan_is_stale = 1;
}

Guard::~Guard() { raw(SYS_timer_delete, timer_); }

long Guard::call_words(long number, const long (&words)[6]) {
  return keyspan_guarded_call(words[0], words[1], words[2], words[3], words[4], words[5], number);
}

bool Guard::take_continue(signalfd_siginfo& info) {
  const siginfo_t taken = std::exchange(caught[SIGCONT], {});
  info = {.ssi_signo = SIGCONT,
          .ssi_code = taken.si_code,
          .ssi_pid = static_cast<uint32_t>(taken.si_pid),
          .ssi_int = taken.si_int,
          .ssi_ptr = reinterpret_cast<uintptr_t>(taken.si_ptr)};
  return taken.si_signo != 0;
}

}  // namespace keyspan::spread
