#pragma once

#include <unistd.h>

static inline int pidfd_open(pid_t pid, unsigned flags) { return syscall(434, pid, flags); }
