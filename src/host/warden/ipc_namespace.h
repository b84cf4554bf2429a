#pragma once

#include <filesystem>

#include "model/settings.h"

namespace keyspan::warden {

// Moves the calling thread into a new IPC namespace that has no room for any object, so that a call that
// escapes the shim cannot make a private one.
void enter_empty_ipc_namespace();

// Writes the files that programs see in place of the sealed namespace's /proc/sys/kernel limits.
void publish_limits(const std::filesystem::path& run_dir, const Limits& limits);

}  // namespace keyspan::warden
