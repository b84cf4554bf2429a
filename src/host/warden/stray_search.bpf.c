// Runs in the kernel, for each thread of the machine, and only reads. See stray_search.h.

#include <linux/bpf.h>
// Those below need the one above.
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_helpers.h>

#include "warden/stray_search_call.h"

char terms[] SEC("license") = "Dual MIT/GPL";

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
struct ns_common {
  unsigned inum;
};
struct pid_namespace {
  struct ns_common ns;
};
struct upid {
  int nr;
  struct pid_namespace* ns;
};
struct pid {
  unsigned level;
  struct upid numbers[1];
};
struct kernfs_node {
  const char* name;
};
struct cgroup_subsys_state {
  struct cgroup* cgroup;
  struct cgroup_subsys_state* parent;
};
struct cgroup {
  struct cgroup_subsys_state self;
  struct kernfs_node* kn;
};
struct css_set {
  struct cgroup* dfl_cgrp;
};
struct task_struct {
  unsigned flags;
  struct task_struct* group_leader;
  struct pid* thread_pid;
  struct css_set* cgroups;
};
struct bpf_iter_meta {
  struct seq_file* seq;
};
struct bpf_iter__task {
  struct bpf_iter_meta* meta;
  struct task_struct* task;
};
#pragma clang attribute pop

enum { kExiting = 4, kDeepestNamespace = 32, kDeepestGroup = 64 };

struct StraySearchCall call SEC(".data.call");

static int is_exiting(const struct task_struct* task) { return (BPF_CORE_READ(task, flags) & kExiting) != 0; }

// 0 if it has none.
static int pid_on_node(const struct task_struct* process) {
  const struct pid* pid = BPF_CORE_READ(process, thread_pid);
  const unsigned deepest = BPF_CORE_READ(pid, level);
  for (unsigned level = 1; level <= deepest && level <= kDeepestNamespace; ++level) {
    const struct upid* number = (const void*)&pid->numbers + level * bpf_core_type_size(struct upid);
    if (BPF_CORE_READ(number, ns, ns.inum) == call.pid_namespace) return BPF_CORE_READ(number, nr);
  }
  return 0;
}

static int is_in_nodes_group(const struct task_struct* task) {
  const struct cgroup* group = BPF_CORE_READ(task, cgroups, dfl_cgrp);
  for (int depth = 0; depth < kDeepestGroup && group != NULL; ++depth) {
    __u64 name[3] = {};
    bpf_probe_read_kernel(name, sizeof(name), BPF_CORE_READ(group, kn, name));
    if (name[0] == call.group_name[0] && name[1] == call.group_name[1] && name[2] == call.group_name[2])
      return 1;
    group = BPF_CORE_READ(group, self.parent, cgroup);
  }
  return 0;
}

// A move takes a process's threads together, but leaves behind those that are ending, which run no more of
// its code. So the first thread speaks for all while it lives.
SEC("iter/task") int list_strays(struct bpf_iter__task* context) {
  const struct task_struct* task = context->task;
  if (task == NULL || is_exiting(task)) return 0;
  const struct task_struct* first = BPF_CORE_READ(task, group_leader);
  if (first != task && !is_exiting(first)) return 0;
  const int pid = pid_on_node(first);
  if (pid > 1 && !is_in_nodes_group(task)) bpf_seq_write(context->meta->seq, &pid, sizeof(pid));
  return 0;
}
