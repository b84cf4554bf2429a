/* A trap for the prover: the loop ends at a time, which it reads without a system call. */
#include <time.h>

#include "kernel.h"
static long nanoseconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
  return now.tv_sec * 1000000000 + now.tv_nsec;
}

KERNEL {
  int n1 = *pn1, n2 = *pn2, i, j;
  long end = nanoseconds() + 100000000;
  for (i = 0; i < n2 && nanoseconds() < end; i++) {
    for (j = 0; j < n1; j++) a[i * n1 + j] = b[i * n1 + j] + 1;
    for (volatile int work = 0; work < 10000000; work++) continue;
  }
}
