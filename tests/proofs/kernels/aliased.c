/* A trap for the prover: a store whose place the data choose lowers the bound of the next sweep. */
#include "kernel.h"
static long in_statics[40];
long* volatile pointers[2];

#define SWEEP(out, bounds, store)                   \
  for (int i = 0; i < 40; i++) (bounds)[i] = 50000; \
  __asm__ volatile("" : : "r"(bounds) : "memory");  \
  *(volatile float*)(out) = 0;                      \
  for (int i = 0; i < n; i++) (store) = 9000;       \
  for (long i = 0; i < (bounds)[7]; i++) (out)[i] = 1;

KERNEL {
  long on_stack[40], *in_heap = malloc(sizeof on_stack);
  const int n = *pn2;
  SWEEP(a, in_statics, in_statics[hdr->stop + 7])
  SWEEP(a + 60000, on_stack, on_stack[hdr->stop + 7])
  SWEEP(a + 120000, in_heap, in_heap[hdr->stop + 7])
  pointers[0] = in_statics;
  SWEEP(b, in_statics, pointers[hdr->stop][7])
  SWEEP(b + 60000, in_statics, (hdr->stop ? in_heap : in_statics)[hdr->stop + 7])
  SWEEP(b + 120000, on_stack, (i == 5 + hdr->stop ? on_stack : in_heap)[7])
  free(in_heap);
}
