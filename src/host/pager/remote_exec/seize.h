#pragma once

#include <sys/types.h>

namespace keyspan::pager {

// Begins to trace a thread, which will then stop as it exits. False if that fails.
bool seize(pid_t thread);

// The same, but gives up after a millisecond or two. An exec holds the lock that this needs while it waits
// for its process's other threads to end, and those may be waiting for the agent.
bool seize_promptly(pid_t thread);

}  // namespace keyspan::pager
