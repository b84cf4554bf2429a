/* A trap for the prover: errno ends the loop, and lies beyond a large block of thread-local data. */
#include <errno.h>

#include "kernel.h"
_Thread_local char scratch[1 << 20];

KERNEL {
  const long n1 = *pn1, n2 = *pn2;
  for (long i = 0; i < n2; i++) {
    errno = 0;
    a[i * n1] = (float)log((double)(200 - i));
    if (*(volatile int*)&errno != 0) return;
  }
}
