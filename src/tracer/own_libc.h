#pragma once

// The shim replaces ftok and getppid. A program without it has libc's own, which can be reached
// only through the results of their system calls.

#include <sys/types.h>
#include <sys/user.h>

namespace keyspan::tracer {

// Call it when one of the thread's system calls returns, if steers_libc holds for that call.
void steer_libc(pid_t thread, user_regs_struct registers);
bool steers_libc(long number);

}  // namespace keyspan::tracer
