#pragma once

#include "programs/marshal.h"
#include "shim/signal_hold.h"

namespace keyspan::shim {

// Whether this is a SHM_LOCK that would take its user's locked segments past RLIMIT_MEMLOCK. No home knows
// the sum. The caller can be trusted with it, because the flag holds no memory on any machine.
bool exceeds_lock_limit(const programs::SystemCall& call, SignalHold& signals);

}  // namespace keyspan::shim
