/* Large copies and fills by the C library. */
#include "kernel.h"

KERNEL {
  const size_t bytes = sizeof(float) * *pn1 * *pn2;
  memcpy(a, b, bytes);
  memset(c, 1, bytes / 2);
  memmove(b + 100, b, bytes / 2);
}
