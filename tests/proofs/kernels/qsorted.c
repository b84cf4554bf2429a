/* Copies each trace, and sorts it with the library's qsort. */
#include "kernel.h"
static int ascending(const void* x, const void* y) {
  return (*(float*)x > *(float*)y) - (*(float*)x < *(float*)y);
}

KERNEL {
  int nt = *pn1, i;
  for (i = 0; i < *pn2; i++) {
    memcpy(a + (long)i * nt, b + (long)i * nt, nt * sizeof(float));
    qsort(a + (long)i * nt, nt, sizeof(float), ascending);
  }
}
