#pragma once

#include <sys/types.h>

#include <filesystem>

#include "os/fd.h"

namespace keyspan::os {

// A non-blocking listening socket at `path`, which it replaces. Throws std::system_error.
Fd listen_unix(const std::filesystem::path& path, int type, mode_t mode);

// A blocking connection, or none with errno set. The folder's path may be of any length.
Fd connect_unix(const std::filesystem::path& path, int type);

}  // namespace keyspan::os
