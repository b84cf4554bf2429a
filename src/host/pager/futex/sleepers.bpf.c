// Runs in the kernel, when the agent asks, and only reads. See sleepers.h.

#include <linux/bpf.h>
// Those below need the one above.
#include <asm/unistd_64.h>
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_helpers.h>
#include <linux/futex.h>

#include "pager/futex/sleepers_call.h"

char terms[] SEC("license") = "Dual MIT/GPL";

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
typedef struct {
  int counter;
} atomic_t;
struct list_head {
  struct list_head* next;
};
struct signal_struct {
  struct list_head thread_head;
};
struct pt_regs {
  unsigned long di, si, dx, orig_ax;
};
struct upid {
  int nr;
};
struct pid {
  unsigned level;
  struct upid numbers[1];
};
struct task_struct {
  struct pid* thread_pid;
  unsigned long nvcsw;
  unsigned __state;
  unsigned ptrace;
  void* stack;
  struct mm_struct* mm;
  struct signal_struct* signal;
  struct list_head thread_node;
};
struct mm_struct {
  atomic_t mm_users;
  struct task_struct* owner;
};
#pragma clang attribute pop

#include "pager/address_spaces/thread_walk.bpf.h"

struct SleepersCall call SEC(".data.call");

// A timed wait that was stopped and continued is a restart_syscall, with its arguments as they were.
static int waits_on_shared_futex(const struct pt_regs* saved) {
  const int number = BPF_CORE_READ(saved, orig_ax);
  if (number != __NR_futex && number != __NR_restart_syscall) return 0;
  const __u32 operation = BPF_CORE_READ(saved, si) & ~FUTEX_CLOCK_REALTIME;
  return (operation == FUTEX_WAIT || operation == FUTEX_WAIT_BITSET) && BPF_CORE_READ(saved, di) % 4 == 0;
}

static int own_id(const struct task_struct* task) {
  const struct pid* pid = BPF_CORE_READ(task, thread_pid);
  const struct upid* number =
      (const void*)&pid->numbers + BPF_CORE_READ(pid, level) * bpf_core_type_size(struct upid);
  return BPF_CORE_READ(number, nr);
}

static long look_at_thread(__u32 index, void* unused) {
  const struct task_struct* task = (const void*)call.at;
  const __u64 count = call.count;
  if ((__u64)BPF_CORE_READ(task, mm) != call.memory || count >= kMostSleepers) return 1;
  const struct pt_regs* saved = registers_of(task);
  if (BPF_CORE_READ(task, __state) != 0 && waits_on_shared_futex(saved)) {
    call.sleepers[count] =
        (struct FutexSleeper){BPF_CORE_READ(saved, di), BPF_CORE_READ(saved, dx), own_id(task),
                              BPF_CORE_READ(task, nvcsw), BPF_CORE_READ(task, ptrace) != 0};
    ++call.count;
  }
  ++call.threads;
  call.at = next_thread(task);
  return call.at == 0;
}

SEC("raw_tp/none") int find_sleepers(void* unused) {
  const struct mm_struct* memory = (const void*)call.memory;
  call.threads = call.count = 0;
  call.at = first_thread(memory);
  bpf_loop(kMostSleepers, look_at_thread, NULL, 0);
  call.complete = call.at == 0 && call.threads == BPF_CORE_READ(memory, mm_users.counter);
  return 0;
}
