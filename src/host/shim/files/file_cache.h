#pragma once

// This machine's cache of a network file. One thread at a time, with signals blocked.

#include <sys/stat.h>

namespace keyspan::shim {

// Asks the file's server, which also corrects the size that this machine appends at. `path` may be empty.
bool look_at_server(int folder, const char* path, struct statx& file);

// For a file that has just been looked at: whether the cache may have older pages. If so, call drop_cache.
bool may_be_stale(const struct statx& file);

void drop_cache(int descriptor, const struct statx& file, bool is_mapped);

}  // namespace keyspan::shim
