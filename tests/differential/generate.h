#pragma once

#include <cstdint>

#include "differential/step.h"

namespace differential {

// The same seed always gives the same script. Each seed has its own mix of actions.
Script generate(uint64_t seed);

}  // namespace differential
