#pragma once

// Direct I/O pins pages, and a device then writes them whatever the page tables say. If another node took
// such a page meanwhile, the data would be lost without a trace.

#include <linux/aio_abi.h>
#include <sys/types.h>
#include <sys/uio.h>

#include <optional>

namespace keyspan::shim {

// If this is a direct read into a segment, makes it through private memory, and returns its
// result or -errno. An offset of -1 means the file's position.
std::optional<long> bounce_read(int fd, const iovec* parts, int count, off_t offset, int flags);

// io_submit, which stops at the first direct read into a segment.
long submit_unless_pinning(aio_context_t context, long count, iocb** blocks);

}  // namespace keyspan::shim
