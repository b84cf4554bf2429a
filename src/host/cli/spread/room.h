#pragma once

// How much a splice can move, found without moving anything. Both give a count or -errno.

#include <cstdint>

namespace keyspan::spread {

// What a pipe, socket or terminal has for POLLIN, or is sure to take for POLLOUT. -EAGAIN if it is not ready.
// A pipe's end gives 0. Any other end or error counts as a byte, so that a read meets it.
int64_t ready_bytes(int file, short direction);

// Sets room aside in any other file for as much of a write as its disk and the caller's limit allow. An
// offset of -1 is the file's own.
int64_t reserve(int file, int64_t offset, int64_t size);

}  // namespace keyspan::spread
