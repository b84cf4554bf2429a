#pragma once

// The shim replaces ftok. A program without it has libc's own, which can be reached only through its stat.

#include <sys/types.h>
#include <sys/user.h>

namespace keyspan::tracer {

// `call` has the registers of a stat or a newfstatat.
bool is_called_by_ftok(pid_t thread, const user_regs_struct& call);

}  // namespace keyspan::tracer
