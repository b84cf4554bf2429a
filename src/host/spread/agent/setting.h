#pragma once

#include <cstdint>

namespace keyspan::agent {

// Whether a node starts workers on others, and takes theirs. It lets a one-machine suite use the cluster, but
// is off because users can then run programs on machines where they may not log in. Turn it on where they
// may, or with Slurm. See journal/decisions/spreading-workers.md.
enum class Spreading : uint8_t { Off, WithinSlurmJobs, On };

}  // namespace keyspan::agent
