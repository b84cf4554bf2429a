/* A trap for the prover: an inner loop's first lap has a flag in the low byte of a register that is otherwise
 * unknown. The last lap's flag chooses the page to write. */
#include <stdbool.h>

#include "kernel.h"

__attribute__((optimize("Os"), noinline)) static void rows(float* in, float* out, long* bounds, long count) {
  for (long i = 0; i < count; i++) {
    float sum = 0;
    long j = bounds[i], end = bounds[i + 1];
    bool first = true;
    int weight = 0;
    do {
      weight = first ? 1 : 2;
      sum += cosf(in[j] * (float)weight);
      first = false;
    } while (++j != end);
    out[(2 * i + weight) * 1024] = sum;
  }
}

KERNEL {
  long* bounds = (long*)hdr + 8;
  for (long i = 0; i <= 200; i++) bounds[i] = 3 * i;
  rows(b, a, bounds, 200);
}
