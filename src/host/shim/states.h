#pragma once

// A thread shows state S in /proc whenever it waits for Keyspan, where on Linux it would be running. Programs
// take S to mean that its call has blocked. So after reading an S they ask the agent, and get R unless it is
// so.

#include <cstdio>
#include <span>

namespace keyspan::shim {

// Call it with what has just been read from any descriptor. It leaves errno alone.
void review_state(int descriptor, std::span<char> text);

// fopen, for reading such a file. libc's own streams read where the shim cannot see.
FILE* open_state_file(const char* path, const char* mode);

}  // namespace keyspan::shim
