#pragma once

#include <sys/types.h>

#include "spread/protocol.h"

namespace keyspan::spread {

// Those that the process may use, ascending.
std::vector<uint16_t> processors_of(pid_t process);

// Binds the caller to a worker's processors, or throws. A Slurm job has other ones on each node, so in its
// cgroups as many of those will do. A worker that is not bound gets this agent's too, since machines differ.
void take_processors(const Rights& rights);

}  // namespace keyspan::spread
