#pragma once

#include <sys/types.h>

#include <string>

namespace keyspan::agent {

// A guest gets its agent's mounts, and those that `keyspan run` makes. Throws, with the reason, if the
// process has any others. Gives Rights::proc_options.
std::string check_mounts(pid_t process);

}  // namespace keyspan::agent
