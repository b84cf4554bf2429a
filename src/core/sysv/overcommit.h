#pragma once

namespace keyspan::sysv {

// A flag of shmget that the caller's node sets, if the segment is too large to create without SHM_NORESERVE.
// Only the home knows whether the call creates one. See journal/bugs/huge-segment-granted.md.
inline constexpr int kExceedsMemory = 1 << 25;

}  // namespace keyspan::sysv
