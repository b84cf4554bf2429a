#pragma once

// The shim's part in shared memory. Async-signal-safe. Results are values or -errno, and errno is left alone.

namespace keyspan::shim {

// Calls that can split a mapping, and are newer than Debian 12's headers.
inline constexpr long kSetHomeNodeCall = 450;  // set_mempolicy_home_node
inline constexpr long kSealCall = 462;         // mseal

long attach_segment(int id, const void* address, int flags);
long detach_segment(const void* address);

// The same, for a segment of the shim's own.
long map_segment(int id, const void* address, int flags);
long unmap_segment(const void* address);

// For syscall(): if this call needs care around segments, makes it, sets `result` and returns true.
bool segment_syscall(long number, const long (&arguments)[6], long& result);

}  // namespace keyspan::shim
