// For the shim's work in a thread whose stack may have no room for it.
#pragma once

namespace keyspan::shim {

// Runs `work` on a stack that is mapped for it, or on the caller's if none can be.
void run_on_spare_stack(void (*work)());

}  // namespace keyspan::shim
