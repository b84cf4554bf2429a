#pragma once

// For BPF programs: finds a thread by its id. Linux 6.8 has no helper that can, and before 6.12 a task
// iterator finds only a process's first thread.

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
struct xa_node {
  unsigned char shift;
  void* slots[1];
};
struct xarray {
  void* xa_head;
};
struct idr {
  struct xarray idr_rt;
};
struct pid_namespace {
  struct idr idr;
};
struct upid {
  int nr;
  struct pid_namespace* ns;
};
struct hlist_node {
  struct hlist_node* next;
};
struct hlist_head {
  struct hlist_node* first;
};
struct pid {
  unsigned level;
  struct hlist_head tasks[1];
  struct upid numbers[1];
};
struct task_struct;  // the user declares the fields that it needs
struct task_struct___ids {
  struct pid* thread_pid;
  struct hlist_node pid_links[1];
};
#pragma clang attribute pop

static const struct upid* number_at(const struct pid* pid, __u64 level) {
  return (const void*)&pid->numbers + level * bpf_core_type_size(struct upid);
}

static const struct pid* own_pid(void) {
  const struct task_struct___ids* self = (const void*)bpf_get_current_task();
  return BPF_CORE_READ(self, thread_pid);
}

// Walks the tree of pids of the neighbour's namespace, as the kernel does.
static const struct pid* find_pid(const struct pid* neighbour, __u64 id) {
  enum { kTagBits = 3, kInnerNode = 2, kMostLevels = 8 };
  const __u64 depth = BPF_CORE_READ(neighbour, level);
  const struct upid* number = number_at(neighbour, depth);
  __u64 entry = (__u64)BPF_CORE_READ(number, ns, idr.idr_rt.xa_head);
  for (int level = 0; level < kMostLevels && (entry & kTagBits) == kInnerNode; ++level) {
    const struct xa_node* node = (const struct xa_node*)(entry - kInnerNode);
    const __u64 places = bpf_core_field_size(node->slots) / sizeof(entry);
    const __u64 place = id >> BPF_CORE_READ(node, shift) & (places - 1);
    bpf_probe_read_kernel(&entry, sizeof(entry), (const void*)&node->slots + place * sizeof(entry));
  }
  number = number_at((const struct pid*)entry, depth);  // an id beyond the tree finds another's entry
  return entry != 0 && BPF_CORE_READ(number, nr) == id ? (const struct pid*)entry : NULL;
}

// In the caller's pid namespace. Null if there is none.
static const struct task_struct* find_thread(__u64 id) {
  const struct pid* pid = find_pid(own_pid(), id);
  const void* link = BPF_CORE_READ(pid, tasks[0].first);
  return link == NULL ? NULL : link - bpf_core_field_offset(struct task_struct___ids, pid_links);
}

// The reverse.
static __u32 id_of(const struct task_struct* task) {
  const struct pid* own = own_pid();
  const struct pid* pid = BPF_CORE_READ((const struct task_struct___ids*)task, thread_pid);
  const struct upid* number = number_at(pid, BPF_CORE_READ(own, level));
  return BPF_CORE_READ(number, nr);
}
