#pragma once

#include <sys/types.h>
#include <sys/uio.h>

namespace keyspan::shim {

// process_vm_writev pins the pages that it writes, so another node could take one and miss the data. True,
// after a message, if any part of the target's memory is in a segment.
bool refuses_foreign_write(pid_t target, const iovec* parts, unsigned long count);

}  // namespace keyspan::shim
