#pragma once

#include "shim/runtime/kernel.h"

namespace keyspan::shim {

// What a signal does, in the kernel's form.
struct SignalAction {
  static SignalAction of(int signal);

  bool is_default() const { return handler == 0; }
  bool has_handler() const { return handler > 1; }
  bool ignores(int signal) const;

  uintptr_t handler = 0;
  uint64_t flags = 0;
  uintptr_t restorer = 0;
  SignalSet mask = 0;
};

// Those of `signals` that have their default action.
SignalSet with_default_action(SignalSet signals);

inline void change_mask(int how, SignalSet set) { raw(SYS_rt_sigprocmask, how, &set, nullptr, sizeof(set)); }

// Returns the mask that the thread had.
SignalSet block(SignalSet signals);

// Makes a signal that was taken pending again, for this thread.
void put_back(const siginfo_t& info);

// Whether `mask` is that of a thread inside a call, which has left `signal` unblocked for want of a handler.
bool is_left_open(int signal, SignalSet mask);

// While it lives no handler runs, not even glibc's own. Those that became due run in its destructor.
//
// The kernel drops an ignored signal only if its target does not block it. Otherwise it wakes another thread,
// whose call then fails with EINTR. So in a process with several threads, ignored signals stay unblocked.
class SignalsBlocked {
 public:
  // For a wait during which a signal may still kill or stop.
  struct OnlyHandled {};

  SignalsBlocked();
  explicit SignalsBlocked(OnlyHandled);
  SignalsBlocked(const SignalsBlocked&) = delete;
  ~SignalsBlocked() { change_mask(SIG_SETMASK, before_); }

  SignalSet before() const { return before_; }

 private:
  SignalSet before_ = 0;
};

// Whether a handler that is due in this thread would run in another, if this one blocked its signal.
bool would_redirect_signals();

// For a thread whose signals the tracer has blocked: lets those through that have no handler.
void unblock_unhandled(SignalSet program_mask);

}  // namespace keyspan::shim
