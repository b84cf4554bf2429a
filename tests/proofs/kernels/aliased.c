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

/* No address is taken of the first array, and only that of the second's middle. */
__attribute__((noinline)) static void add(int* cells, int place) { cells[place]++; }
#define UNLESS_COUNTED(name, count)                                            \
  __attribute__((noinline)) static void name(float* out, struct header* hdr) { \
    int cells[9] = {0};                                                        \
    *(volatile float*)out = 0;                                                 \
    (count);                                                                   \
    for (int i = 0; cells[1] == 0 && i < 50000; i++) out[i] = 1;               \
  }
UNLESS_COUNTED(indexed, cells[hdr->stop + 1]++)
UNLESS_COUNTED(centred, add(cells + 4, hdr->stop - 3))

KERNEL {
  indexed(c, hdr);
  centred(c + 60000, hdr);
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
