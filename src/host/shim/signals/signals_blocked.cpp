#include "shim/signals/signals_blocked.h"

#include <atomic>
#include <bit>

#include "shim/process/process.h"

namespace keyspan::shim {
namespace {

// Each costs a system call, so this leaves out the signals of faults, and the real-time ones.
constexpr SignalSet kSentToProcesses =
    (signal_bit(SIGSYS) - 1) & ~(signal_bit(SIGILL) | signal_bit(SIGTRAP) | signal_bit(SIGABRT) |
                                 signal_bit(SIGBUS) | signal_bit(SIGFPE) | signal_bit(SIGKILL) |
                                 signal_bit(SIGSEGV) | signal_bit(SIGSTKFLT) | signal_bit(SIGSTOP));

// These are always blocked. No program can block the first two through libc, and none that runs on blocks the
// third.
constexpr SignalSet kSignOfCall = signal_bit(__SIGRTMIN) | signal_bit(__SIGRTMIN + 1) | signal_bit(SIGFPE);

// False if the program has that sign in its own mask, which it may have inherited.
constinit std::atomic<bool> is_sign_ours = false;

// Call before leaving any signal open among threads. Returns those that the program has not blocked.
SignalSet open_under(SignalSet program_mask) {
  if ((program_mask & kSignOfCall) != kSignOfCall && !is_sign_ours) is_sign_ours = true;
  return ~(program_mask | kSignOfCall);
}

template <class Test>
SignalSet those(SignalSet signals, Test test) {
  SignalSet found = 0;
  for (; signals != 0; signals &= signals - 1) {
    const int signal = std::countr_zero(signals) + 1;
    if (test(signal, SignalAction::of(signal))) found |= signal_bit(signal);
  }
  return found;
}

SignalSet without_handler(SignalSet signals) {
  return those(signals, [](int, const SignalAction& action) { return !action.has_handler(); });
}

// system() ignores these two while its command runs, and gives no flags.
bool stays_ignored(int signal, const SignalAction& action) {
  constexpr uint64_t kRestorer = 0x04000000;  // SA_RESTORER, which libc adds and exec clears
  return action.ignores(signal) && !((signal == SIGINT || signal == SIGQUIT) && action.flags == kRestorer);
}

}  // namespace

SignalSet block(SignalSet signals) {
  SignalSet before = 0;
  raw(SYS_rt_sigprocmask, SIG_BLOCK, &signals, &before, sizeof(signals));
  return before;
}

SignalAction SignalAction::of(int signal) {
  SignalAction action;
  raw(SYS_rt_sigaction, signal, nullptr, &action, sizeof(SignalSet));
  return action;
}

bool SignalAction::ignores(int signal) const {
  if (!is_default()) return !has_handler();
  return signal == SIGCHLD || signal == SIGCONT || signal == SIGURG || signal == SIGWINCH;
}

void put_back(const siginfo_t& info) {
  raw(SYS_rt_tgsigqueueinfo, raw(SYS_getpid), raw(SYS_gettid), info.si_signo, &info);
}

bool is_left_open(int signal, SignalSet mask) {
  return is_sign_ours && (mask & (kSignOfCall | signal_bit(signal))) == kSignOfCall;
}

SignalSet with_default_action(SignalSet signals) {
  return those(signals, [](int, const SignalAction& action) { return action.is_default(); });
}

// A signal for the process is aimed at its first thread, and SIGCHLD at the thread that forked.
SignalsBlocked::SignalsBlocked() {
  SignalSet ignored = 0;
  if (!is_single_threaded()) {
    const SignalSet aimed_here = raw(SYS_gettid) == raw(SYS_getpid) ? kSentToProcesses : signal_bit(SIGCHLD);
    ignored = those(aimed_here & open_under(block(0)), stays_ignored);
  }
  before_ = block(~ignored);
}

SignalsBlocked::SignalsBlocked(OnlyHandled) : before_(block(~without_handler(open_under(block(0))))) {}

bool would_redirect_signals() {
  if (is_single_threaded() || raw(SYS_gettid) != raw(SYS_getpid)) return false;
  const SignalSet real_time = ~(signal_bit(__SIGRTMIN) - 1);
  const SignalSet open = (kSentToProcesses | real_time) & ~(block(0) | kSignOfCall);
  return without_handler(open) != open;
}

void unblock_unhandled(SignalSet program_mask) {
  change_mask(SIG_UNBLOCK, without_handler(open_under(program_mask)));
}

}  // namespace keyspan::shim
