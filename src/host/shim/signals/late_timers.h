#pragma once

// Programs bound a call by a timer whose handler jumps or exits. If that fires after the call has taken
// effect, the result is lost. On Linux that gap is an instant, but here it is a round trip, or a whole
// failover.
//
// A timer may always be late. So a one-shot timer whose signal meets a thread just as it leaves such a call
// is set again for a moment later. The call returns, and the program can cancel the timer as usual. The
// handler's guard or the tracer sees to that, as the signal is delivered, so it does not matter when it came.

#include <optional>

#include "shim/ipc/seat.h"

namespace keyspan::shim {

bool is_from_repeating_timer(const siginfo_t& info);

// For a signal that the thread has taken.
bool can_put_off_timer(const siginfo_t& info);

// Then this makes it come again, so it must not be handled now. The thread must block it.
void put_off_timer(Seat& seat, const siginfo_t& info);

// For a thread that has worked on after such a call, with signals blocked: does both for a pending alarm.
void put_off_due_alarm();

// Before a call, or a series of them could put a timer off for ever. Sleeps until the timer that was put off
// has fired, if it is still set. Empty if not, and otherwise whether a handler has run.
std::optional<bool> await_late_timer(Seat& seat);

// A time in which a timer's next tick is not near.
struct Calm {
  static constexpr int64_t kForever = INT64_MAX;

  bool lasts() const;

  int64_t until = kForever;
  timespec near_tick{};  // how long to wait for one
};

// A one-shot handler has a whole period in which to set itself again or to exit, but not if it has waited at
// its latch. So if its timer repeats and the next tick is near, it must wait for that, and this returns a
// calm that is over.
Calm find_calm(int32_t timer);

}  // namespace keyspan::shim
