#pragma once

#include <filesystem>

#include "model/settings.h"

namespace keyspan::warden {

// Moves the calling thread into a new IPC namespace that has no room for any object, so that a call that
// escapes the shim cannot make a private one.
void enter_empty_ipc_namespace();

// Writes the files that programs see in place of the sealed namespace's /proc/sys/kernel limits.
void publish_limits(const std::filesystem::path& folder, const Limits& limits);

// Where a key space has them. The default's name is empty.
std::filesystem::path limits_folder(const std::filesystem::path& run_dir, const std::string& space = {});

}  // namespace keyspan::warden
