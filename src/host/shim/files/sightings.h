#pragma once

// Describes a file of this machine to the cluster.

#include "shim/files/devices.h"
#include "sysv/files/memo.h"
#include "sysv/files/memo_names.h"
#include "sysv/files/sighting.h"

namespace keyspan::shim {

// Without the paths.
sysv::Sighting glimpse(const struct statx& file, const devices::Place& place);

// These return 0 or -errno. `given` stands in for the descriptor's path if /proc cannot tell it.
long sight(int descriptor, const char* given, sysv::Sighting& sighting);
long sight_by_name(int folder, const char* path, sysv::Sighting& sighting);

// These return the answer of the request's shard, or -errno.
long ask_cluster(const sysv::Sighting& sighting);
long ask_cluster(const sysv::Memo& memo);

}  // namespace keyspan::shim
