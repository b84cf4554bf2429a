#pragma once

// The read-only views of attachments, on which futex waits are made. See abi/attach_steps.h.

#include <cstdint>

namespace keyspan::shim {

// Returns the address, or -errno if the attachment must do without.
long map_view(uint64_t length, int memfd);

// Where a view shows this word, or 0. If its attachment has none, this maps a view of the one page, which
// lasts while the segment is attached.
uintptr_t view_of_word(uintptr_t word);

// For after attachments have been unmapped.
void unmap_unused_views();

}  // namespace keyspan::shim
