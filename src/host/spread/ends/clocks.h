#pragma once

#include "spread/protocol.h"

namespace keyspan::spread {

// The caller's own.
Clocks read_clocks();

// Unless they have those clocks already, gives the caller's later children a time namespace in which they go
// on.
void carry_clocks(const Clocks& origins);

}  // namespace keyspan::spread
