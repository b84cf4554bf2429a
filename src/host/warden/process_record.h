#pragma once

#include <sys/types.h>

#include <filesystem>

#include "os/fd.h"

namespace keyspan::warden {

// In a node's run directory.
inline constexpr char kWardenRecord[] = "warden.pid";
inline constexpr char kInitRecord[] = "init.pid";

// Writes a file that starts with the pid, and tells this process from any later one with the same pid.
void record_process(const std::filesystem::path& file, pid_t pid);

struct LiveProcess {
  pid_t pid = 0;
  os::Fd pidfd;
  explicit operator bool() const { return pid != 0; }
};

// Empty if the file is missing or its process has ended.
LiveProcess find_process(const std::filesystem::path& file);

}  // namespace keyspan::warden
