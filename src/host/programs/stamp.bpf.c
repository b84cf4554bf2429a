// Runs in the kernel, when the agent asks, and only reads. It finds threads, and digests their credentials.
// See stamp.h.

#include <linux/bpf.h>
// Those below need the one above.
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_helpers.h>

#include "bpf/find_thread.bpf.h"
#include "programs/stamp_call.h"

char terms[] SEC("license") = "Dual MIT/GPL";

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
typedef struct {
  unsigned val;
} kuid_t;
typedef struct {
  unsigned val;
} kgid_t;
typedef struct {
  __u64 val;
} kernel_cap_t;
struct group_info {
  int ngroups;
  kgid_t gid[1];
};
struct cred {
  kuid_t uid;
  kuid_t euid;
  kgid_t egid;
  kuid_t fsuid;
  kgid_t fsgid;
  kernel_cap_t cap_effective;
  struct user_namespace* user_ns;
  struct group_info* group_info;
};
struct hrtimer {
  __s64 _softexpires;
};
struct list_head {
  struct list_head* next;
  struct list_head* prev;
};
struct kernel_siginfo {
  int si_signo;
};
struct signal_struct {
  unsigned flags;
  struct hlist_head posix_timers;  // in older kernels, a ring
  struct hrtimer real_timer;
};
struct task_struct {
  struct kernel_siginfo* last_siginfo;
  struct list_head children;
  struct list_head sibling;
  struct signal_struct* signal;
  unsigned flags;
  unsigned long jobctl;
  __u64 start_time;
  __u64 self_exec_id;
  int* set_child_tid;
  struct task_struct* group_leader;
  struct task_struct* real_parent;
  const struct cred* real_cred;
};
#pragma clang attribute pop

enum { kExiting = 4, kNeverExecuted = 0x40 };

struct StampCall call SEC(".data.call");

static void mix(__u64 value) {
  const __u64 product = (call.stamp ^ value) * 0x9e3779b97f4a7c15;
  call.stamp = (product << 29 | product >> 35) + 1;
}

static long mix_group(__u32 index, const __u32** groups) {
  __u32 group = 0;
  bpf_probe_read_kernel(&group, sizeof(group), *groups + index);
  mix(group);
  return 0;
}

// A timer from timer_create() counts as due at any moment.
static __s64 until_alarm(const struct signal_struct* signal) {
  const void* timers = (const void*)signal + bpf_core_field_offset(struct signal_struct, posix_timers);
  const void* first = NULL;
  bpf_probe_read_kernel((void*)&first, sizeof(first), timers);
  if (first != NULL && first != timers) return 0;
  return BPF_CORE_READ(signal, real_timer._softexpires) - (__s64)bpf_ktime_get_ns();
}

SEC("raw_tp/none") int read_stamp(void* unused) {
  call.stamp = call.job_control = 0;
  const struct task_struct* task = find_thread(call.thread);
  call.process_flags = BPF_CORE_READ(task, signal, flags);
  call.execs = BPF_CORE_READ(task, self_exec_id);
  call.traced_signal = BPF_CORE_READ(task, last_siginfo, si_signo);
  if (task == NULL || (BPF_CORE_READ(task, flags) & kExiting) != 0) return 0;
  call.job_control = BPF_CORE_READ(task, jobctl);
  call.until_alarm = until_alarm(BPF_CORE_READ(task, signal));
  const struct cred* cred = BPF_CORE_READ(task, real_cred);
  mix(BPF_CORE_READ(task, start_time));
  mix(BPF_CORE_READ(cred, uid.val));
  mix(BPF_CORE_READ(cred, euid.val));
  mix(BPF_CORE_READ(cred, egid.val));
  mix(BPF_CORE_READ(cred, fsuid.val));
  mix(BPF_CORE_READ(cred, fsgid.val));
  mix(BPF_CORE_READ(cred, cap_effective.val));
  mix((__u64)BPF_CORE_READ(cred, user_ns));
  const struct group_info* info = BPF_CORE_READ(cred, group_info);
  const __u32* groups = (const __u32*)&info->gid;
  bpf_loop(BPF_CORE_READ(info, ngroups), mix_group, &groups, 0);
  call.stamp |= 1;
  return 0;
}

SEC("raw_tp/none") int translate(void* unused) {
  const struct pid* own = own_pid();
  const struct pid* found = find_pid(find_pid(own, call.thread), call.inner);
  const struct upid* number = number_at(found, BPF_CORE_READ(own, level));
  call.outer_group = found != NULL ? BPF_CORE_READ(number, nr) : 0;
  call.outer = BPF_CORE_READ(found, tasks[0].first) != NULL ? call.outer_group : 0;
  return 0;
}

SEC("raw_tp/none") int find_last_child(void* unused) {
  const struct task_struct* parent = find_thread(call.thread);
  const void* link = BPF_CORE_READ(parent, children.prev);
  call.outer = 0;
  if (parent == NULL || link == &parent->children) return 0;
  call.outer = id_of(link - bpf_core_field_offset(struct task_struct, sibling));
  return 0;
}

// glibc's fork asks for CLONE_CHILD_SETTID, and vfork does not. Nothing else tells once the memory has gone.
SEC("raw_tp/none") int find_forker(void* unused) {
  const struct task_struct* task = find_thread(call.thread);
  const int may_share =
      (BPF_CORE_READ(task, flags) & kNeverExecuted) != 0 && BPF_CORE_READ(task, set_child_tid) == NULL;
  call.outer = may_share ? id_of(BPF_CORE_READ(task, real_parent, group_leader)) : 0;
  return 0;
}
