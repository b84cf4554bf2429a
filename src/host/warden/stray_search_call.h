#pragma once

// What the warden and stray_search.bpf.c share. The second is C.

#include <linux/types.h>

struct StraySearchCall {
  __u64 group_name[3];  // the text with which the names of the node's cgroups begin
  __u64 pid_namespace;  // the inode number of the node's
};
