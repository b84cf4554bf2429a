#pragma once

// What the agent and lock_watch.bpf.c share. The second is C.

#include <linux/types.h>

struct LockHolderCall {
  __s32 fd;
  __s32 holder;  // a process, as the caller's pid namespace numbers it, or 0
};
