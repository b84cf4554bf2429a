#pragma once

#include "programs/marshal.h"
#include "shim/signal_hold.h"
#include "shim/visit.h"

namespace keyspan::shim {

// Makes a call for which programs::is_marshalled holds. Returns its value or -errno.
long perform(const programs::SystemCall& call);

// The same, for a caller that has something to do before any handler runs.
long perform_blocked(const programs::SystemCall& call, SignalHold& signals);

// The same, without the check of RLIMIT_MEMLOCK.
// With a `caller`, see programs::CallerState.
long submit(const programs::SystemCall& call, SignalHold& signals, programs::CallerState* caller = nullptr);

// The same, in a thread whose signals the tracer has blocked. No handler runs until the tracer unblocks them.
long perform_for_tracer(Visit& visit);

}  // namespace keyspan::shim
