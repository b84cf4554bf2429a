#pragma once

#include <cstddef>
#include <filesystem>

namespace keyspan::os {

// The cores that this process can keep busy: those that it may run on, or fewer if a cgroup caps its time.
// Tests pass a `root` of their own.
size_t usable_cores(const std::filesystem::path& root = "/");

}  // namespace keyspan::os
