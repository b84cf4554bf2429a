// Runs in the kernel just after a watched store, and only lets time pass. See unlock_watch.h.

#include <linux/bpf.h>
// The one below needs the one above.
#include <bpf/bpf_helpers.h>

char terms[] SEC("license") = "Dual MIT/GPL";

enum { kNanoseconds = 50000, kMostLaps = 1 << 16 };

static long is_over(__u64 lap, __u64* end) { return bpf_ktime_get_ns() >= *end; }

SEC("perf_event") int linger(void* unused) {
  __u64 end = bpf_ktime_get_ns() + kNanoseconds;
  bpf_loop(kMostLaps, is_over, &end, 0);
  return 0;
}
