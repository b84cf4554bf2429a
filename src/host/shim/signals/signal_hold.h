#pragma once

#include <array>

#include "abi/slot.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {

// Blocks signals around a call, and keeps those that the call takes while it sleeps. Their handlers run in
// its destructor, when the call is settled and its slot is free, so they may longjmp or make calls.
class SignalHold {
 public:
  SignalHold() = default;
  // For a thread whose signals the tracer has blocked. No handler runs here: a real-time signal is left in
  // `for_tracer`, and any other stays pending.
  SignalHold(SignalSet program_mask, siginfo_t& for_tracer, bool has_yielded)
      : program_mask_(program_mask), for_tracer_(&for_tracer), has_yielded_(has_yielded) {}
  SignalHold(const SignalHold&) = delete;
  ~SignalHold() { hand_over(); }

  // As sigtimedwait, for `also` and what the program has not blocked.
  long take(siginfo_t& info, const timespec& timeout, SignalSet also = 0);

  bool is_for_tracer() const { return for_tracer_ != nullptr; }
  bool handler_is_due() const { return kept_ != 0 || has_yielded_; }

  // Attempts a call. If that gives kHandleFirst, runs the handlers, which need not return, and attempts it
  // again. In a visit, the tracer does that.
  template <class Attempt>
  long around(Attempt attempt) {
    for (;; yield_to_handlers()) {
      if (const long result = attempt(); result != programs::kHandleFirst || is_for_tracer()) return result;
    }
  }
  bool has_yielded() const { return has_yielded_; }

  // For calls that cannot sleep: none gives kHandleFirst from now on.
  void stop_yielding() { has_yielded_ = true; }

  // Deals with a signal that was taken from the kernel. Calls `interrupt` first, unless the signal is
  // ignored or can wait, and tells it whether there is a handler.
  template <class Interrupt>
  void accept(const siginfo_t& info, Interrupt interrupt) {
    const SignalAction action = SignalAction::of(info.si_signo);
    if (action.ignores(info.si_signo)) return;
    if (action.has_handler() && is_for_own_time(info) && postpone(info)) return;
    interrupt(!action.is_default());
    act(info, action);
  }

  // Lets the signals that have no handler kill. Until then the thread can take what it was served.
  void act_by_default();

 private:
  // What a timer's siginfo_t holds.
  struct Tick {
    int signal;
    int code;
    int timer;
    int overruns;
    sigval value;
  };

  static bool is_for_own_time(const siginfo_t& info);
  bool postpone(const siginfo_t& info);
  void put_back_ticks();
  SignalSet prepare_to_take();
  void act(const siginfo_t& info, const SignalAction& action);
  void yield_to_handlers();
  void hand_over();
  void run_handler();

  SignalsBlocked blocked_;
  SignalSet program_mask_ = blocked_.before();
  siginfo_t* for_tracer_ = nullptr;
  bool has_yielded_ = false;
  SignalSet kept_ = 0;
  SignalSet deferred_ = 0;  // for act_by_default
  SignalSet stops_ = 0;     // unblocked
  siginfo_t setuid_;        // glibc's own use of the wake signal, if kept; it sends one at a time
  siginfo_t real_time_;     // for run_handler
  SignalAction real_time_action_;
  size_t postponed_ = 0;
  std::array<Tick, 6> ticks_;  // so many of these wait until the call ends
};

}  // namespace keyspan::shim
