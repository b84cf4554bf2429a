#pragma once

#include <limits.h>
#include <stdbool.h>

// Each of these is hidden from the process that the library is in, and keeps the rule of early.h.
#pragma GCC visibility push(hidden)

// The name by which the calling library was loaded.
const char* own_library(void);

// As readlink, for a string.
bool read_link(const char* link, char target[PATH_MAX]);

// The path of the `keyspan` that was installed with the calling library, or NULL.
const char* find_keyspan(void);

// Runs `program` through `keyspan login`. Returns only if it cannot.
void log_in(const char* keyspan, const char* program, char* const* arguments, char* const* environment);

#pragma GCC visibility pop
