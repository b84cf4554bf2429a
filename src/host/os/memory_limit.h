#pragma once

#include <cstdint>
#include <filesystem>

namespace keyspan::os {

// The bytes that this process may plan to use: the lowest limit of its cgroups, or `share` of what it would
// otherwise take from other programs or be refused (the machine's memory, a strict commit limit, its
// rlimits). Tests pass a `root` of their own.
int64_t memory_limit(double share, const std::filesystem::path& root = "/");

// The first of those alone.
int64_t cgroup_limit(const std::filesystem::path& root = "/");

// Whether the kernel would refuse to reserve this much in one piece, even on an idle machine.
bool exceeds_memory(uint64_t bytes, const std::filesystem::path& root = "/");

}  // namespace keyspan::os
