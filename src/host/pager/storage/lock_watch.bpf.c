// Runs in the kernel, when the agent asks, and only reads. It names the process that holds a file's lock.

#include <linux/bpf.h>
// Those below need the one above.
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_helpers.h>

#include "pager/storage/lock_watch_call.h"

char terms[] SEC("license") = "Dual MIT/GPL";

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
typedef struct {
  long long counter;
} atomic64_t;
typedef atomic64_t atomic_long_t;
struct rw_semaphore {
  atomic_long_t owner;
};
struct inode {
  struct rw_semaphore i_rwsem;
};
struct file {
  struct inode* f_inode;
};
struct fdtable {
  struct file** fd;
};
struct files_struct {
  struct fdtable* fdt;
};
struct upid {
  int nr;
  struct pid_namespace* ns;
};
struct pid {
  unsigned level;
  struct upid numbers[1];
};
struct task_struct {
  struct files_struct* files;
  struct task_struct* group_leader;
  struct pid* thread_pid;
};
#pragma clang attribute pop

enum { kHeldByReaders = 1, kOwnerFlags = 7 };

struct LockHolderCall call SEC(".data.call");

static const struct upid* number_at(const struct pid* pid, unsigned level) {
  return (const void*)&pid->numbers + (__u64)level * bpf_core_type_size(struct upid);
}

SEC("raw_tp/none") int find_holder(void* unused) {
  call.holder = 0;
  const struct task_struct* self = (const struct task_struct*)bpf_get_current_task();
  const struct file* file = NULL;
  bpf_probe_read_kernel(&file, sizeof(void*), BPF_CORE_READ(self, files, fdt, fd) + call.fd);
  const struct inode* inode = BPF_CORE_READ(file, f_inode);
  if (!bpf_core_field_exists(inode->i_rwsem.owner)) return 0;  // a real-time kernel
  const __u64 owner = BPF_CORE_READ(inode, i_rwsem.owner.counter);
  if ((owner & kHeldByReaders) != 0) return 0;

  const struct task_struct* holder = (const struct task_struct*)(owner & ~(__u64)kOwnerFlags);
  const struct pid* ours = BPF_CORE_READ(self, thread_pid);
  const struct pid* theirs = BPF_CORE_READ(holder, group_leader, thread_pid);
  const unsigned level = BPF_CORE_READ(ours, level);
  const struct upid* own_number = number_at(ours, level);
  const struct upid* number = number_at(theirs, level);
  if (BPF_CORE_READ(theirs, level) >= level && BPF_CORE_READ(number, ns) == BPF_CORE_READ(own_number, ns))
    call.holder = BPF_CORE_READ(number, nr);
  return 0;
}
