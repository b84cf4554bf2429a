#pragma once

#include <sys/types.h>

#include "sysv/held/disturbance.h"

namespace keyspan::programs {

using sysv::Disturbance;

// The first that applies.
Disturbance find_disturbance(pid_t host_tid);

// Whether Stop or Freeze applies, even after a handler.
bool is_about_to_pause(pid_t host_tid);

}  // namespace keyspan::programs
