#pragma once

#include "shim/process/groups.h"

namespace keyspan::tracer {

// A random number to add to this machine's pids. Machines that were made from one image give their jobs the
// same ones.
uint32_t offset_of_machine();

// The answer to shim::kOutsideIdCall, or -errno. `pid` is as the thread knows it.
long outside_id(pid_t thread, shim::Circle circle, pid_t pid);

}  // namespace keyspan::tracer
