#pragma once

// What syscall() needs of the shim's segment files.

namespace keyspan::shim {

// Offered every syscall() that the rest of the shim does not take: shmat and shmdt, and any of fork, mprotect
// and the like that segments care about. If it takes the call, it stores the result or -errno and returns
// true.
bool segment_syscall(long number, const long (&arguments)[6], long& result);

}  // namespace keyspan::shim
