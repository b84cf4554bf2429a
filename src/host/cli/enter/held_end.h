#pragma once

#include <sys/types.h>

namespace keyspan::enter {

// Whether the process has exited or been killed, and waits for the agent to let it go.
bool is_end_held(pid_t process);

}  // namespace keyspan::enter
