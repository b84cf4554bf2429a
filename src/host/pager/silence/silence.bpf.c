// Runs in the kernel, and changes nothing there. See silence.h.

#include <linux/bpf.h>
// Those below need the one above.
#include <asm/unistd_64.h>
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_helpers.h>

#include "pager/silence/silence_call.h"

char terms[] SEC("license") = "Dual MIT/GPL";

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
typedef struct {
  int counter;
} atomic_t;
typedef struct {
  long long counter;
} atomic64_t;
struct list_head {
  struct list_head* next;
};
struct signal_struct {
  struct list_head thread_head;
};
struct pt_regs {
  unsigned long si, orig_ax, cs;
};
struct task_struct {
  void* stack;
  struct mm_struct* mm;
  struct signal_struct* signal;
  struct list_head thread_node;
};
struct maple_tree {
  void* ma_root;
};
struct maple_range_64 {
  unsigned long pivot[1];
  void* slot[1];
};
struct maple_arange_64 {
  unsigned long pivot[1];
  void* slot[1];
};
struct mm_struct {
  struct maple_tree mm_mt;
  atomic_t mm_users;
  atomic64_t pinned_vm;
  int map_count;
  struct task_struct* owner;
};
struct qstr {
  const char* name;
};
struct dentry {
  struct qstr d_name;
};
struct path {
  struct dentry* dentry;
};
struct file {
  struct path f_path;
};
struct vm_area_struct {
  unsigned long vm_flags;
  struct file* vm_file;
};
#pragma clang attribute pop

#include "pager/address_spaces/thread_walk.bpf.h"

enum { kMostWatched = 8192, kMostThreads = 1024, kMostMappings = 4096, kUserCode = 0x33 };
enum { kWritable = 2, kShared = 8 };
enum { kFutexCommand = 127, kFutexWait = 0, kFutexWake = 1, kFutexWaitBitset = 9 };
enum { kLeaf = 1, kNodeBits = 255, kTypeShift = 3, kTypeBits = 15, kMostPivots = 15, kMostLevels = 6 };

struct SilenceCall call SEC(".data.call");

// For each watched address space its watcher's mark, or 0 once its silence has ended.
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(max_entries, kMostWatched);
  __uint(map_flags, BPF_F_NO_PREALLOC);
  __type(key, __u64);
  __type(value, __u64);
} marks SEC(".maps");

static __u64 word_at(__u64 address) {
  __u64 word = 0;
  bpf_probe_read_kernel(&word, sizeof(word), (const void*)address);
  return word;
}

// A call that began earlier may yet pass memory on, as a blocked write does. These only wait.
static int tells_nothing(const struct pt_regs* saved) {
  const long number = BPF_CORE_READ(saved, orig_ax);
  const long command = BPF_CORE_READ(saved, si) & kFutexCommand;
  if ((__u16)BPF_CORE_READ(saved, cs) != kUserCode) return 0;
  if (number == __NR_futex)
    return command == kFutexWait || command == kFutexWake || command == kFutexWaitBitset;
  return number < 0 || number == __NR_nanosleep || number == __NR_clock_nanosleep || number == __NR_pause ||
         number == __NR_poll || number == __NR_epoll_wait || number == __NR_rt_sigtimedwait;
}

static int clear_mark(__u64 memory) {
  __u64* mark = bpf_map_lookup_elem(&marks, &memory);
  if (mark != NULL && *mark != 0) *mark = 0;
  return 0;
}

SEC("raw_tp/sys_enter") int sys_enter(void* unused) {
  return clear_mark((__u64)bpf_get_current_task_btf()->mm);
}

// A call that a seccomp listener answers never passes sys_enter. Until it comes here, check_threads finds it.
SEC("raw_tp/sys_exit") int sys_exit(void* unused) {
  struct task_struct* self = bpf_get_current_task_btf();
  const __u64 memory = (__u64)self->mm;
  if (bpf_map_lookup_elem(&marks, &memory) == NULL) return 0;
  return tells_nothing((const struct pt_regs*)bpf_task_pt_regs(self)) ? 0 : clear_mark(memory);
}

// The calls that can store into another process's memory, by itself or through /proc/PID/mem.
static int may_store(const struct pt_regs* saved) {
  const long number = BPF_CORE_READ(saved, orig_ax);
  return (__u16)BPF_CORE_READ(saved, cs) != kUserCode || number == __NR_process_vm_writev ||
         number == __NR_ptrace || number == __NR_write || number == __NR_pwrite64 || number == __NR_writev ||
         number == __NR_pwritev || number == __NR_pwritev2;
}

// Such a store makes no fault, and its writer can announce it. But it needs the lock of the memory's map.
SEC("raw_tp/mmap_lock_released") int mmap_lock_released(struct bpf_raw_tracepoint_args* given) {
  struct task_struct* self = bpf_get_current_task_btf();
  const __u64 own = (__u64)BPF_CORE_READ(self, mm);
  const __u64 memory = given->args[0];
  if (own == 0 || own == memory) return 0;
  return may_store((const struct pt_regs*)bpf_task_pt_regs(self)) ? clear_mark(memory) : 0;
}

static long check_thread(__u32 index, void* unused) {
  const struct task_struct* task = (const void*)call.at;
  if ((__u64)BPF_CORE_READ(task, mm) != call.memory || !tells_nothing(registers_of(task))) return 1;
  ++call.approved;
  call.at = next_thread(task);
  return call.at == 0;
}

// The mapping at `*address`, if any, from the kernel's maple tree. Moves the address past it, or past the
// gap.
static const struct vm_area_struct* next_mapping(__u64* address) {
  const struct mm_struct* memory = (const struct mm_struct*)call.memory;
  __u64 entry = (__u64)BPF_CORE_READ(memory, mm_mt.ma_root);
  __u64 last = -1;
  for (int level = 0, leaf = 0; level < kMostLevels && !leaf; ++level) {
    const __u64 node = entry & ~(__u64)kNodeBits;
    leaf = (entry >> kTypeShift & kTypeBits) == kLeaf;
    const __u64 first_pivot = bpf_core_field_offset(struct maple_range_64, pivot);
    const __u64 first_slot = leaf ? bpf_core_field_offset(struct maple_range_64, slot)
                                  : bpf_core_field_offset(struct maple_arange_64, slot);
    __u64 pivots[kMostPivots] = {};
    bpf_probe_read_kernel(pivots, first_slot - first_pivot, (const void*)(node + first_pivot));
    __u64 place = 0;
    for (; place < kMostPivots && pivots[place] != 0; ++place) {
      if (pivots[place] < *address) continue;
      last = pivots[place];
      break;
    }
    entry = word_at(node + first_slot + place * sizeof(entry));
  }
  *address = last + 1;
  return (const struct vm_area_struct*)entry;
}

// A segment, whose pages the cache follows, or a thread's slot for calls.
static int is_keyspans(const struct vm_area_struct* area) {
  char name[16] = {};
  bpf_probe_read_kernel_str(name, sizeof(name), BPF_CORE_READ(area, vm_file, f_path.dentry, d_name.name));
  return bpf_strncmp(name, 11, "memfd:/SYSV") == 0 || bpf_strncmp(name, 14, "memfd:keyspan-") == 0;
}

static long check_mapping(__u32 index, void* unused) {
  const struct vm_area_struct* area = next_mapping(&call.at);
  if (area != NULL) {
    const unsigned long flags = BPF_CORE_READ(area, vm_flags);
    if ((flags & kWritable) != 0 && (flags & kShared) != 0 && !is_keyspans(area)) return 1;
    ++call.approved;
  }
  return call.at == 0;
}

// False if any thread is in a call that may tell.
static int walk_threads(void) {
  call.at = first_thread((const struct mm_struct*)call.memory);
  call.approved = 0;
  bpf_loop(kMostThreads, check_thread, NULL, 0);
  return call.approved != 0 && call.at == 0;
}

SEC("raw_tp/none") int check_threads(void* unused) {
  call.isolated = walk_threads();
  return 0;
}

// It takes no lock, since only a system call can add a thread or a mapping.
SEC("raw_tp/none") int check_isolation(void* unused) {
  const struct mm_struct* memory = (const struct mm_struct*)call.memory;
  call.isolated = 0;
  if (BPF_CORE_READ(memory, pinned_vm.counter) != 0) return 0;
  if (!walk_threads() || call.approved != BPF_CORE_READ(memory, mm_users.counter)) return 0;
  call.at = call.approved = 0;
  bpf_loop(2 * kMostMappings, check_mapping, NULL, 0);
  call.isolated = call.at == 0 && call.approved == BPF_CORE_READ(memory, map_count);
  return 0;
}
