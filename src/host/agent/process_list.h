#pragma once

#include "agent/spread/spreader.h"

namespace keyspan::agent {

// This node's answer to `keyspan ps`: the user's processes, or everyone's for root, without Keyspan's own.
Broadcast::Json list_processes(const warden::Warden& warden, const Spreader& spreader, uint32_t user);

}  // namespace keyspan::agent
