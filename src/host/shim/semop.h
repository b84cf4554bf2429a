#pragma once

#include "programs/slot.h"

namespace keyspan::shim {

// The agent has run a lock's critical section. Makes the section's writes to the thread's own memory, and has
// the call return from the unlock. Signals must be blocked.
void adopt_section(programs::Slot& slot, programs::CallerState& caller);

}  // namespace keyspan::shim
