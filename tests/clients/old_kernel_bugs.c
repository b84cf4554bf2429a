// Preloaded into an agent, it imitates two bugs that Linux 6.8 has.

#include <bpf/bpf.h>
#include <dlfcn.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

// A task iterator that is given a thread's id finds it only if it is its process's first.
int bpf_link_create(int program, int target, enum bpf_attach_type type,
                    const struct bpf_link_create_opts* options) {
  __typeof__(bpf_link_create)* real = dlsym(RTLD_NEXT, "bpf_link_create");
  const int thread =
      type == BPF_TRACE_ITER && options && options->iter_info ? (int)options->iter_info->task.tid : 0;
  if (thread == 0 || tgkill(thread, thread, 0) == 0) return real(program, target, type, options);
  union bpf_iter_link_info nobody = {.task.tid = 1 << 30};
  struct bpf_link_create_opts changed = *options;
  changed.iter_info = &nobody;
  return real(program, target, type, &changed);
}

// A write to cgroup.kill can miss a process. Here the first misses all.
ssize_t write(int descriptor, const void* bytes, size_t size) {
  static int kills;
  if (size == 1) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/cgroup.kill") && kills++ == 0) return 1;
  }
  return syscall(SYS_write, descriptor, bytes, size);
}
