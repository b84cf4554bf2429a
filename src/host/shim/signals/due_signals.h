#pragma once

#include "shim/runtime/kernel.h"

namespace keyspan::shim {

// On Linux a thread uses no processor time while it sleeps, so the shim's own must end no sleep.
constexpr SignalSet kForProcessorTime = signal_bit(SIGPROF) | signal_bit(SIGVTALRM) | signal_bit(SIGXCPU);

// For a thread that has blocked more than `program_mask`: whether Linux would have given it a signal that has
// a handler. One for the whole process becomes its own, so no other thread can take it. A handler with
// any of `unless_flags` does not count.
bool is_handler_due(SignalSet program_mask, uint64_t unless_flags = 0);

}  // namespace keyspan::shim
