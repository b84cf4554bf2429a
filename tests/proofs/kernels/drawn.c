/* Adds to places that random() draws, which takes a lock inside libc each time. */
#include "kernel.h"

KERNEL {
  const long cells = (long)*pn1 * *pn2;
  for (long draw = 0; draw < cells / 1024; draw++) a[random() % cells] += 1;
}
