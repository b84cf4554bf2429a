#pragma once

// The shim's ways out of a visit.

#include <optional>

#include "abi/visit.h"

namespace keyspan::shim {

// Makes kLeaveCall.
[[noreturn]] void leave(std::optional<long> result, char* const* environment = nullptr);

// Ends the visit before an exec, which then preloads the shim. Returns if that cannot or must not be.
void leave_with_shim(const Visit& visit);

}  // namespace keyspan::shim
