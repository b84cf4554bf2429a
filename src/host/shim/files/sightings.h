#pragma once

// Describes a file of this machine to the cluster.

#include <climits>
#include <string_view>

#include "shim/files/devices.h"
#include "sysv/files/memo.h"
#include "sysv/files/memo_names.h"
#include "sysv/files/sighting.h"

namespace keyspan::shim {

// Without the paths.
sysv::Sighting glimpse(const struct statx& file, const devices::Place& place);

// Follows a path one name at a time, and returns it without links, or nothing if that is too long. The file
// need not exist. Each folder on the way is read from its server, whereupon a client of NFS forgets the names
// that it has cached there, if they have changed.
std::string_view follow_path(const char* path, char (&buffer)[PATH_MAX]);

// Stands for a path that is too long to follow. The given one, such as ".", may be another file's too.
uint64_t path_substitute(const sysv::Sighting& file);

// These return 0 or -errno. `given` is the descriptor's path, or "", for when /proc cannot tell it.
long sight(int descriptor, const char* given, sysv::Sighting& sighting);
long sight_by_name(int folder, const char* path, sysv::Sighting& sighting);

// These return the answer of the request's shard, or -errno.
long ask_cluster(const sysv::Sighting& sighting);
long ask_cluster(const sysv::Memo& memo);
long ask_in_any_space(const sysv::Memo& memo);  // all the user's processes share it, and it is expendable

// Whether the other node that has `pid` has a file there. It waits while that node is silent.
inline constexpr int32_t kAnyOtherNode = 0;
bool is_on_node(std::string_view real_path, int32_t pid);

}  // namespace keyspan::shim
