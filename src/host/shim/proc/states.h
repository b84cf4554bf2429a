#pragma once

// A thread shows state S in /proc whenever it waits for Keyspan, where on Linux it would be running. Programs
// take S to mean that its call has blocked. So after reading an S they ask the agent, and get R unless it is
// so.

#include <cstdio>
#include <span>

namespace keyspan::shim {

enum class Reading { AtPosition, AtStart };  // by read, or by pread

// Call it when `count` bytes have just been read from any descriptor. Returns the read's true result.
// It leaves errno alone.
long review_read(int descriptor, std::span<char> buffer, long count, Reading reading);

// The same for text whose length must not change.
void review_state(int descriptor, std::span<char> text);

// A relative seek in a text that review_read may have lengthened, as the kernel must be given it.
long step_back_in_state(int descriptor, long step);

// Whether open_state_file can stand in for libc's stream, which `caller` is opening. Its stream only reads
// bytes.
bool suits_state_stream(const char* mode, const void* caller);

// fopen, for reading such a file. libc's own streams read where the shim cannot see.
FILE* open_state_file(const char* path, const char* mode);

}  // namespace keyspan::shim
