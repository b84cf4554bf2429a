/* A trap for the prover: the kernel may lower the loop's bound, since the process has set up asynchronous
 * reads. */
#include <sys/syscall.h>
#include <unistd.h>

#include "kernel.h"

static volatile long bound;

KERNEL {
  static unsigned long context;
  if (context == 0 && syscall(SYS_io_setup, 1, &context) != 0) exit(77);
  bound = (long)*pn1 * *pn2;
  for (long i = 0; i < bound; i++) a[i] = -1;
}
