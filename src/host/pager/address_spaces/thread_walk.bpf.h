#pragma once

// For BPF programs: goes through the threads of an address space without a lock. Its user first declares
// the kernel's types, with the fields that are used here.

// The saved registers have the same place in each thread's kernel stack.
static inline const struct pt_regs* registers_of(const struct task_struct* task) {
  struct task_struct* self = bpf_get_current_task_btf();
  const __u64 own = bpf_task_pt_regs(self);
  __u64 address = 0;  // the verifier allows no arithmetic on the pointer itself
  bpf_probe_read_kernel(&address, sizeof(address), &own);
  return BPF_CORE_READ(task, stack) + (address - (__u64)BPF_CORE_READ(self, stack));
}

static inline __u64 thread_at(const void* link) {
  return (__u64)link - bpf_core_field_offset(struct task_struct, thread_node);
}

// Of the process that owns the memory. 0 if the kernel does not say which that is.
static inline __u64 first_thread(const struct mm_struct* memory) {
  if (!bpf_core_field_exists(memory->owner)) return 0;
  return thread_at(BPF_CORE_READ(memory, owner, signal, thread_head.next));
}

// 0 after the last.
static inline __u64 next_thread(const struct task_struct* task) {
  const void* link = BPF_CORE_READ(task, thread_node.next);
  const void* process = BPF_CORE_READ(task, signal);
  return link == process + bpf_core_field_offset(struct signal_struct, thread_head) ? 0 : thread_at(link);
}
