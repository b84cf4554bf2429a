#pragma once

// The read-only views of attachments, on which futex waits are made. See abi/attach_steps.h.

#include <cstdint>

namespace keyspan::shim {

// Returns the address, or -errno if the attachment must do without.
long map_view(uint64_t length, int memfd);

// For after attachments have been unmapped.
void unmap_unused_views();

}  // namespace keyspan::shim
