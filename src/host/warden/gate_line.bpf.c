// Runs in the kernel, when the agent asks, and only reads. See gate_line.h.

#include <linux/bpf.h>
// Those below need the one above.
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_helpers.h>

#include "warden/gate_line_call.h"

char terms[] SEC("license") = "Dual MIT/GPL";

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
typedef struct {
  __s64 counter;
} atomic64_t;
struct rt_mutex_base {
  struct task_struct* owner;
};
struct rwbase_rt {
  struct rt_mutex_base rtmutex;
};
struct rw_semaphore {
  atomic64_t owner;
  struct rwbase_rt rwbase;  // in its place, with PREEMPT_RT
};
struct xa_node {
  unsigned char shift;
  void* slots[1];
};
struct xarray {
  void* xa_head;
};
struct address_space {
  struct xarray i_pages;
};
struct hlist_node {
  struct hlist_node* next;
};
struct hlist_head {
  struct hlist_node* first;
};
struct fs_pin {
  struct hlist_node s_list;
};
struct pid_namespace {
  unsigned level;
};
struct bsd_acct_struct {
  struct fs_pin pin;
  atomic64_t count;
  struct pid_namespace* ns;
};
struct super_block {
  struct hlist_head s_pins;
};
struct inode {
  struct super_block* i_sb;
  struct rw_semaphore i_rwsem;
  struct address_space* i_mapping;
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
  unsigned flags;
  struct mm_struct* mm;
  struct files_struct* files;
  unsigned in_iowait : 1;
  __u64 start_time;
  struct task_struct* group_leader;
  struct pid* thread_pid;
};
struct bpf_iter_meta {
  struct seq_file* seq;
};
struct bpf_iter__task {
  struct bpf_iter_meta* meta;
  struct task_struct* task;
};
#pragma clang attribute pop

enum pageflags { PG_locked, PG_waiters };
enum { kExiting = 4, kLockFlags = 7, kTagBits = 3, kInnerNode = 2, kMostLevels = 11 };

struct GateLineCall call SEC(".data.call");

static const struct task_struct* self(void) { return (const struct task_struct*)bpf_get_current_task(); }

static const struct upid* number_at(const struct pid* pid, __u64 level) {
  return (const void*)&pid->numbers + level * bpf_core_type_size(struct upid);
}

// 0 if it has none.
static int id_in(const struct pid_namespace* space, const struct task_struct* task) {
  const struct pid* pid = BPF_CORE_READ(task, thread_pid);
  const unsigned level = BPF_CORE_READ(space, level);
  const struct upid* number = number_at(pid, level);
  if (level > BPF_CORE_READ(pid, level) || BPF_CORE_READ(number, ns) != space) return 0;
  return BPF_CORE_READ(number, nr);
}

static int host_id(const struct task_struct* task) {
  const struct task_struct* agent = self();
  const struct pid* own = BPF_CORE_READ(agent, thread_pid);
  const struct upid* innermost = number_at(own, BPF_CORE_READ(own, level));
  return id_in(BPF_CORE_READ(innermost, ns), task);
}

static const struct inode* inode_of(__u64 descriptor) {
  const struct task_struct* agent = self();
  const struct file* file = NULL;
  bpf_probe_read_kernel((void*)&file, sizeof(void*),
                        (const void*)(BPF_CORE_READ(agent, files, fdt, fd) + descriptor));
  return BPF_CORE_READ(file, f_inode);
}

static __u64 flags_of(const struct inode* inode, __u64 page) {
  __u64 entry = (__u64)BPF_CORE_READ(inode, i_mapping, i_pages.xa_head);
  for (int level = 0; level < kMostLevels && (entry & kTagBits) == kInnerNode; ++level) {
    const struct xa_node* node = (const struct xa_node*)(entry - kInnerNode);
    const __u64 place =
        (page >> BPF_CORE_READ(node, shift)) * sizeof(entry) % bpf_core_field_size(node->slots);
    bpf_probe_read_kernel(&entry, sizeof(entry), (const void*)&node->slots + place);
  }
  __u64 flags = 0;  // a folio begins with them
  bpf_probe_read_kernel(&flags, sizeof(flags), (const void*)entry);
  return flags;
}

static const struct task_struct* owner_of(const struct rw_semaphore* lock) {
  const __u64 word = bpf_core_field_exists(lock->rwbase) ? (__u64)BPF_CORE_READ(lock, rwbase.rtmutex.owner)
                                                         : BPF_CORE_READ(lock, owner.counter);
  return (const struct task_struct*)(word & ~(__u64)kLockFlags);
}

SEC("raw_tp/none") int look(void* unused) {
  const struct inode* inode = inode_of(call.file);
  const void* pin = BPF_CORE_READ(inode, i_sb, s_pins.first);
  const struct bsd_acct_struct* accounting =
      pin == NULL ? NULL : pin - bpf_core_field_offset(struct bsd_acct_struct, pin.s_list);
  const struct pid_namespace* space = BPF_CORE_READ(accounting, ns);
  call.pid_namespace = (__u64)space;
  call.length = BPF_CORE_READ(accounting, count.counter) - 1;
  const __u64 flags = flags_of(inode, call.page);
  call.is_locked = (flags >> bpf_core_enum_value(enum pageflags, PG_locked) & 1) != 0;
  call.is_awaited = (flags >> bpf_core_enum_value(enum pageflags, PG_waiters) & 1) != 0;
  const struct task_struct* writer = owner_of(&inode->i_rwsem);
  call.writer.birth = BPF_CORE_READ(writer, start_time);
  call.writer.thread = host_id(writer);
  call.writer.pid = id_in(space, BPF_CORE_READ(writer, group_leader));
  call.writer.awaits_io = BPF_CORE_READ_BITFIELD_PROBED(writer, in_iowait);
  return 0;
}

// A thread comes to the gate after it has given up its memory, and before its files.
SEC("iter/task") int list_leavers(struct bpf_iter__task* context) {
  const struct task_struct* task = context->task;
  if (task == NULL || (BPF_CORE_READ(task, flags) & kExiting) == 0 || BPF_CORE_READ(task, mm) != NULL ||
      id_in((const void*)call.pid_namespace, task) == 0)
    return 0;
  const struct GateLeaver leaver = {host_id(task), BPF_CORE_READ(task, files) != NULL};
  bpf_seq_write(context->meta->seq, &leaver, sizeof(leaver));
  return 0;
}
