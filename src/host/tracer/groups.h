#pragma once

#include "shim/process/groups.h"

namespace keyspan::tracer {

// The answer to shim::kOutsideIdCall, or -errno. `pid` is as the thread knows it.
long outside_id(pid_t thread, shim::Circle circle, pid_t pid);

}  // namespace keyspan::tracer
