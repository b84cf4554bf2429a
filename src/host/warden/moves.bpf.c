// Runs in the kernel whenever a process of this machine is moved to another cgroup. See moves.h.

#include <linux/bpf.h>
// The one below needs the one above.
#include <bpf/bpf_helpers.h>

char terms[] SEC("license") = "Dual MIT/GPL";

struct {
  __uint(type, BPF_MAP_TYPE_RINGBUF);
  __uint(max_entries, 4096);
} ring SEC(".maps");

SEC("raw_tp/cgroup_attach_task") int on_move(void* unused) {
  char nothing = 0;
  bpf_ringbuf_output(&ring, &nothing, sizeof(nothing), 0);
  return 0;
}
