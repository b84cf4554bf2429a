#pragma once

// What the agent and enclosure.bpf.c share. The second is C.

#include <linux/types.h>

struct EnclosureCall {
  __s32 socket;
  __u8 harmless;
};
