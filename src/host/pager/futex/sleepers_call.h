#pragma once

// What the agent and sleepers.bpf.c share. The second is C.

#include <linux/types.h>

enum { kMostSleepers = 1024 };

// A thread that waits on a futex which is not private.
struct FutexSleeper {
  __u64 address;
  __u32 expected;
  __u32 thread;  // the id that it sees
  __u64 sleeps;  // that it has ever begun
  __u8 is_traced;
};

struct SleepersCall {
  __u64 memory;
  __u64 at;
  __u32 threads;
  __u32 count;
  __u8 complete;
  struct FutexSleeper sleepers[kMostSleepers];
};
