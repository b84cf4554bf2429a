#pragma once

// What the agent and stamp.bpf.c share. The second is C.

#include <linux/types.h>

struct StampCall {
  __u32 thread;         // in the agent's pid namespace
  __u32 process_flags;  // the kernel's SIGNAL_ bits, even if the thread is exiting
  __u64 stamp;          // 0 if there is no such thread, or it is exiting
  __u64 job_control;    // the kernel's JOBCTL_ bits
  __s64 until_alarm;    // in nanoseconds; negative if the last one that was set is past
  __u64 execs;          // by it and its forebears, even if it is exiting
  __u32 inner;          // an id in that thread's pid namespace
  __u32 outer;          // the agent's for the same thread, or 0
  __u32 outer_group;    // the same, even if only a group has that id now
  __s32 traced_signal;  // the one for which it has stopped for its tracer, or 0
};
