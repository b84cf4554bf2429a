#pragma once

#include "shim/kernel.h"
#include "shim/seat.h"

namespace keyspan::shim {

// Sees one call of the program through. Signals stay blocked throughout, so that a handler runs only once
// the call is settled and its slot is free.
class Exchange {
 public:
  Exchange(Seat& seat, const SignalsBlocked& blocked)
      : seat_(seat), slot_(*seat.slot), wanted_(~blocked.before() | signal_bit(programs::kWakeSignal)) {}
  Exchange(const Exchange&) = delete;
  ~Exchange();

  // Submits the slot's frame, and returns when it holds a result.
  void run();

  // Whether a signal is waiting for its handler to run.
  bool handler_is_due();

 private:
  void ring();
  bool poll_briefly();
  void sleep();
  void on_signal(siginfo_t& info);
  void ask_for_attention(uint32_t why);

  Seat& seat_;
  programs::Slot& slot_;
  SignalSet wanted_;  // what the program has not blocked, less what is being held for a handler
  bool handler_due_ = false;
  siginfo_t held_{};  // glibc's own use of the wake signal, for setuid; it sends one at a time
};

// Sends the agent a frame without data, and returns its result, or -ENOMEM if it cannot be reached.
long tell_agent(const programs::Frame& frame);

}  // namespace keyspan::shim
