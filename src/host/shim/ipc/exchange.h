#pragma once

#include "shim/ipc/seat.h"
#include "shim/signals/signal_hold.h"

namespace keyspan::shim {

// Sees one call of the program through.
class Exchange {
 public:
  Exchange(Seat& seat, SignalHold& signals) : seat_(seat), slot_(*seat.slot), signals_(signals) {}

  // Submits the slot's frame, and returns when it holds a result other than kResubmit.
  void run();

  // Whether a signal is waiting for its handler to run.
  bool handler_is_due();

 private:
  void submit();
  void ring();
  bool poll_briefly();
  void sleep();
  void on_signal(const siginfo_t& info);
  uint32_t signal_bits(bool has_handler) const;
  void ask_for_attention(uint32_t why);

  Seat& seat_;
  programs::Slot& slot_;
  SignalHold& signals_;
};

// Sends the agent a frame without data, and returns its result, or -ENOMEM if it cannot be reached.
long tell_agent(const programs::Frame& frame);

}  // namespace keyspan::shim
