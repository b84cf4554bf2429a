#pragma once

// What the agent and silence.bpf.c share. The second is C.

#include <linux/types.h>

struct SilenceCall {
  __u64 memory;    // SpaceState::memory
  __u32 isolated;  // the answer

  // A walk over threads or mappings counts what it approves, and stops at anything else.
  __u64 at;
  __u64 approved;
};
