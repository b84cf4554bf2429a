#pragma once

#include <sys/stat.h>

namespace keyspan::shim {

// stat, with the device number that the cluster has given the file; see sysv/file_keys.h. Returns 0 or
// -errno.
long stat_for_ftok(const char* path, struct stat& file);

}  // namespace keyspan::shim
