#pragma once

// Calls about processes that the agent must hear of. Each returns its value or -errno.

#include <csignal>

namespace keyspan::shim {

long send_signal(pid_t pid, int signal);
long queue_signal(pid_t pid, int signal, const siginfo_t* info);
long unshare_from_others(int flags);

// Call with a clone's flags before it, and again in the parent after it.
void announce_clone(unsigned long flags);

// execveat, which keeps the shim loaded.
long execute(int folder, const char* path, char* const arguments[], char* const environment[], int flags);

}  // namespace keyspan::shim
