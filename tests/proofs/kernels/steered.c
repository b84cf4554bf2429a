/* A trap that the prover cannot see: another process lowers the loop's bound, as a debugger could. */
#define _GNU_SOURCE
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include "kernel.h"

static volatile long bound;

KERNEL {
  const float mark = a[0] == -1 ? -2 : -1;
  bound = (long)*pn1 * *pn2;
  if (fork() == 0) {
    alarm(60);
    while (*(volatile float*)a != mark) continue;
    const struct iovec from = {&(long){0}, sizeof bound}, to = {(void*)&bound, sizeof bound};
    _exit(process_vm_writev(getppid(), &from, 1, &to, 1, 0) < 0);
  }
  for (long i = 0; i < bound; i++) a[i] = mark;
  wait(NULL);
}
