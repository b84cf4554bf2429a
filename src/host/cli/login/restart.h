#pragma once

// Each of these is hidden from the process that the library is in.
#pragma GCC visibility push(hidden)

// The path of the `keyspan` that was installed with the calling library, or NULL.
const char* find_keyspan(void);

// Runs `program` through `keyspan login`. Returns only if it cannot.
void log_in(const char* keyspan, const char* program, char* const* arguments, char* const* environment);

#pragma GCC visibility pop
