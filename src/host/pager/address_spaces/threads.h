#pragma once

// What the pager asks of the kernel about programs' threads. Ids are those of the agent's pid namespace.

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <future>
#include <optional>
#include <string>

#include "pager/address_spaces/space.h"

namespace keyspan::pager {

// What a thread is doing. One that has gone is neither running nor in a call.
struct Activity {
  bool running = false;
  long call = -1;  // the system call that it sleeps in
  std::array<uint64_t, 3> arguments{};
};

// The kernel makes this wait for an exec, so a thread that cannot be looked at just now counts as running.
Activity activity_of(Space& space, pid_t thread);

// How many times the thread has been given a processor.
std::optional<uint64_t> turns_of(pid_t thread);

// Writes "keyspan: <text>" to a process's standard error, if that can be done. Waits a few milliseconds at
// most.
std::future<void> tell(int pidfd, const std::string& text);

}  // namespace keyspan::pager
