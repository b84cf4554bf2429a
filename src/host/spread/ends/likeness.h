#pragma once

// What two nodes must have in common for a forked child to go on where it was.

#include <string>
#include <string_view>

#include "spread/protocol.h"

namespace keyspan::spread {

// The processor's features, by which libc has chosen its functions, and the vDSO, into which it has pointers.
std::string describe_machine();

// Whether a mapping with this name is the vDSO, or its data.
inline bool is_kernels(std::string_view name) { return name == "[vdso]" || name.starts_with("[vvar"); }

// Of its pages' places and bytes. Both sides are one user's, so it need not resist forgery.
Digest digest_of(const Chunk& chunk);

// Of the part of a file that an area maps.
Digest digest_of(int file, const Area& area);

}  // namespace keyspan::spread
