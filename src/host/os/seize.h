#pragma once

#include <sys/types.h>

namespace keyspan::os {

// PTRACE_SEIZE, which gives up with ESRCH after a millisecond or two. An exec holds the lock that this needs
// while it waits for its process's other threads to end, and those may be waiting for the caller.
bool seize_promptly(pid_t thread, long options);

}  // namespace keyspan::os
