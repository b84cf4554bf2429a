#pragma once

// A process that has made a get with a key takes part in a job, so its listings of /proc have its key space's
// processes on all nodes. A clean-up script makes no such get, and its `pkill` keeps to one node.
// Everything here is async-signal-safe and leaves errno alone.

#include <dirent.h>

#include <span>

namespace keyspan::shim {

void note_get_with_key();
bool lists_key_space();

// Call when the kernel has no more entries for a folder. False if there is no other, or it is not /proc.
bool next_of_key_space(int folder, dirent& entry);

// The same for a getdents64 that has given 0. Returns its true result.
long list_key_space(int folder, std::span<char> buffer);

}  // namespace keyspan::shim
