#pragma once

#include <climits>
#include <optional>

#include "abi/path_hash.h"

namespace keyspan::shim {

// Hashes the real path of an existing file, however long that is. Empty if a folder beyond its first PATH_MAX
// bytes cannot be read, or there is no /proc. It opens up to three descriptors.
std::optional<devices::PathHash> hash_long_path(const char* given, char (&buffer)[PATH_MAX]);

}  // namespace keyspan::shim
