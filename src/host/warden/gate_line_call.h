#pragma once

// What the agent and gate_line.bpf.c share. The second is C.

#include <linux/types.h>

// The thread that has the lock of the gate's file.
struct GateWriter {
  __u64 birth;      // 0 if there is none
  __s32 thread;     // in the agent's pid namespace
  __s32 pid;        // in the one whose records go to the file; 0 for a thread of the kernel
  __s32 awaits_io;  // as for a page's lock
};

struct GateLineCall {
  __s32 file;           // the agent's descriptor of it
  __u64 page;           // an index in it
  __s32 is_locked;      // that page
  __s32 is_awaited;     // whether anybody waits for its lock
  __s32 length;         // how many threads have the accounting lock or wait for it
  __u64 pid_namespace;  // its address in the kernel
  struct GateWriter writer;
};

struct GateLeaver {
  __s32 thread;  // in the agent's pid namespace
  __s32 is_in_line;
};
