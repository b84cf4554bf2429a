/* A trap for the prover: the processor's number chooses the array, and another process changes it. */
#define _GNU_SOURCE
#include <sched.h>
#include <sys/rseq.h>
#include <sys/wait.h>
#include <unistd.h>

#include "kernel.h"
static void move(pid_t process, int processor) {
  cpu_set_t only;
  CPU_ZERO(&only);
  CPU_SET(processor, &only);
  sched_setaffinity(process, sizeof(only), &only);
}

KERNEL {
  int n1 = *pn1, n2 = *pn2, first = sched_getcpu(), i, j;
  volatile struct rseq* volatile area = (void*)((char*)__builtin_thread_pointer() + __rseq_offset);
  static int step;
  step++;
  cpu_set_t all;
  sched_getaffinity(0, sizeof(all), &all);
  move(0, first);
  if (fork() == 0) {
    usleep(30000);
    CPU_CLR(first, &all);
    _exit(sched_setaffinity(getppid(), sizeof(all), &all));
  }
  for (i = 0; i < n2; i++) {
    float* out = (step % 2 == 0 ? sched_getcpu() : (int)area->cpu_id) == first ? a : b;
    for (j = 0; j < n1; j++) out[i * n1 + j] = 1;
    for (volatile int work = 0; work < 500000; work++) continue;
  }
  wait(NULL);
  sched_setaffinity(0, sizeof(all), &all);
}
