#pragma once

#include <optional>

#include "abi/marshal.h"
#include "abi/visit.h"
#include "shim/signals/signal_hold.h"

namespace keyspan::shim {

// Makes a call for which programs::is_marshalled holds. Returns its value or -errno.
long perform(const programs::SystemCall& call);

// The same, for a caller that has something to do before any handler runs.
long perform_blocked(const programs::SystemCall& call, SignalHold& signals);

// The same, for the shim's own calls: it takes any flag, and does not check RLIMIT_MEMLOCK.
long submit(const programs::SystemCall& call, SignalHold& signals);

// IPC_STAT of a segment.
std::optional<shmid_ds> status_of(long id);

// Like perform, in a thread whose signals the tracer has blocked. No handler runs until the tracer unblocks
// them.
long perform_for_tracer(Visit& visit);

}  // namespace keyspan::shim
