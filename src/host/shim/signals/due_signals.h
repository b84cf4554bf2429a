#pragma once

#include "shim/runtime/kernel.h"

namespace keyspan::shim {

// For a thread that has blocked more than `program_mask`: the pending signals that Linux would have given to
// it. Those for the whole process become its own, so no other thread can take them.
SignalSet claim_due_signals(SignalSet program_mask);

}  // namespace keyspan::shim
