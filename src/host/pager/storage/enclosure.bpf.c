// Runs in the kernel, when the agent asks, and only reads. It looks at the files in a socket's next packet.

#include <linux/bpf.h>
// Those below need the one above.
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_helpers.h>

#include "pager/storage/enclosure_call.h"

char terms[] SEC("license") = "Dual MIT/GPL";

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
struct file_operations {
  int (*flush)(void);
};
struct file {
  const struct file_operations* f_op;
  void* private_data;
};
struct fdtable {
  struct file** fd;
};
struct files_struct {
  struct fdtable* fdt;
};
struct task_struct {
  struct files_struct* files;
};
struct scm_fp_list {
  short count;
  struct file* fp[1];
};
struct unix_skb_parms {
  struct scm_fp_list* fp;
};
struct sk_buff {
  char cb[1];
};
struct sk_buff_head {
  struct sk_buff* next;
};
struct sock {
  struct sk_buff_head sk_receive_queue;
};
struct socket {
  struct sock* sk;
};
#pragma clang attribute pop

struct EnclosureCall call SEC(".data.call");

SEC("raw_tp/none") int examine(void* unused) {
  const struct task_struct* self = (const struct task_struct*)bpf_get_current_task();
  const struct file* own = NULL;
  bpf_probe_read_kernel(&own, sizeof(void*), BPF_CORE_READ(self, files, fdt, fd) + call.socket);
  const struct socket* socket = BPF_CORE_READ(own, private_data);
  const struct sk_buff* packet = BPF_CORE_READ(socket, sk, sk_receive_queue.next);
  const struct scm_fp_list* files = BPF_CORE_READ((const struct unix_skb_parms*)&packet->cb, fp);
  call.harmless = BPF_CORE_READ(files, count) == 1 && BPF_CORE_READ(files, fp[0], f_op, flush) == NULL;
  return 0;
}
