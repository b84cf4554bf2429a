#pragma once

#include <cstdint>

namespace keyspan::x86::ahead {

// The shim's guard for a signal's handler starts with a `nop` of seven bytes that ends in this, and then
// loads the handler's address. For a thread that is not in a call, it only goes on to that handler.
inline constexpr uint32_t kGuardMark = 0x4B53'4752;

}  // namespace keyspan::x86::ahead
