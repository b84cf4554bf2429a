#pragma once

// The shim's part in shared memory. Async-signal-safe. Results are values or -errno, and errno is left alone.

namespace keyspan::shim {

long attach_segment(int id, const void* address, int flags);
long detach_segment(const void* address);

// For syscall(): if this call needs care around segments, makes it, sets `result` and returns true.
bool segment_syscall(long number, const long (&arguments)[6], long& result);

}  // namespace keyspan::shim
