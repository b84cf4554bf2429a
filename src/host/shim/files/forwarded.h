#pragma once

// Calls on a spread worker's forwarded files that only the worker's own process can make. Each returns its
// call's result, or -errno.

#include <sys/types.h>

#include <cstdint>

namespace keyspan::shim {

// Opens the real file, with the same access. That fails unless it is still at its path on this machine.
long open_real_file(int forwarded);
void close_real_file(int real);

// io_submit, whose requests may read a forwarded pipe.
long submit_requests(long context, long count, uintptr_t list);

}  // namespace keyspan::shim
