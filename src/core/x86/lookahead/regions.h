#pragma once

#include <string>

#include "x86/lookahead/process.h"

namespace keyspan::x86::ahead {

// The lines of a /proc/PID/maps, in order. The thread is `alone` if nobody else uses its address space.
// Segments come out as foreign.
std::vector<Region> parse_regions(const std::string& maps, bool alone);

}  // namespace keyspan::x86::ahead
