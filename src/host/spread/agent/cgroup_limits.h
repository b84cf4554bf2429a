#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace keyspan::agent {

// The cgroups that a guest must join on another node, so that the limits which bind this process and not the
// agent bind it too. Those are a Slurm job's, and one that may deny devices. Throws, with the reason, for any
// other limit.
std::vector<std::string> cgroups_to_carry(pid_t process);

}  // namespace keyspan::agent
