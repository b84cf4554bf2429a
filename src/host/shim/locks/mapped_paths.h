#pragma once

// Taking a hand-made lock is a plain store, so one in a mapped file cannot be seen. But if two machines that
// share a segment each map their own file at one path, they would have shared that memory on one machine. The
// later one gets a message.

namespace keyspan::shim {

// Call after an mmap that shares_file(), with the address of the code that made it.
void note_mapped_path(int file, const void* caller);

// Call after the program has attached the segment.
void compare_mapped_paths(int segment);

}  // namespace keyspan::shim
