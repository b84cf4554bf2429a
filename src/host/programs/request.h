#pragma once

#include <optional>
#include <span>

#include "abi/slot.h"
#include "model/settings.h"
#include "sysv/call.h"

namespace keyspan::programs {

CallLimits call_limits(const Limits& limits);

// The System V call in a frame, or nothing if Marshal::pack cannot have made that frame. `data` is the whole
// of the slot's, and may be changing.
std::optional<sysv::Request> to_request(const Frame& frame, std::span<const std::byte> data,
                                        const CallLimits& limits);

}  // namespace keyspan::programs
