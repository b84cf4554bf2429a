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

// For a signal that the thread has taken.
bool can_put_off_timer(const siginfo_t& info);

// Then this makes it come again, so it must not be handled now. The thread must block it.
void put_off_timer(Seat& seat, const siginfo_t& info);

// Before a call, or a series of them could put a timer off for ever. Sleeps until the timer that was put off
// has fired, if it is still set. Empty if not, and otherwise whether a handler has run.
std::optional<bool> await_late_timer(Seat& seat);

}  // namespace keyspan::shim
