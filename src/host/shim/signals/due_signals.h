#pragma once

#include "shim/runtime/kernel.h"

namespace keyspan::shim {

// For a thread that has blocked more than `program_mask`: whether Linux would have given it a signal that has
// a handler. One for the whole process becomes its own, so no other thread can take it.
bool is_handler_due(SignalSet program_mask);

}  // namespace keyspan::shim
