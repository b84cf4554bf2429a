#pragma once

// Storage for page contents, apart from the C library's heap. That heap returns memory to the kernel inside
// free(), all at once, which would stop an agent for as long as it takes to discard a whole segment. Letting
// go of a block takes constant time. Any thread may call these.

#include <memory>

#include "base/bytes.h"

namespace keyspan {

using Block = std::shared_ptr<char[]>;

// Its contents are undefined, and a child of fork does not inherit them.
Block allocate_block(size_t size);

// The first `size` bytes. They may still be written, until someone reads the result.
Bytes share(Block block, size_t size);

// Memory that no block uses, and that the kernel has not been given back.
size_t idle_block_bytes();

// Gives back what has been idle since the previous call. Slow: not for the event loop.
void release_idle_blocks();

// Also gives back the addresses of released blocks, which count against strict overcommit and rlimits. Slow.
void unmap_released_blocks();

}  // namespace keyspan
