#pragma once

// Readers of /proc/THREAD. A thread that has gone, or that may not be examined, gives an empty result.

#include <fcntl.h>
#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "os/fd.h"

namespace keyspan::os {

Fd open_proc(pid_t thread, std::string_view name, int access = O_RDONLY);
std::string read_proc(pid_t thread, std::string_view name);

// The numbered entries of a folder of some /proc.
std::vector<pid_t> ids_in(int base, const char* path);

// Every thread of its process, oldest first.
std::vector<pid_t> threads_of(pid_t thread);

// As F_GETFL would give them to the thread.
int flags_of(pid_t thread, int descriptor);

// Whether a descriptor of its is open for direct I/O.
bool is_direct(pid_t thread, int descriptor);

// An entry of its program's auxiliary vector, such as AT_SECURE.
std::optional<uint64_t> auxiliary_value(pid_t thread, uint64_t type);

}  // namespace keyspan::os
