/* A stencil whose rows are shared out among OpenMP threads. */
#include "kernel.h"

KERNEL {
  const int n1 = *pn1, n2 = *pn2;
#pragma omp parallel for num_threads(3)
  for (int j = 1; j < n2 - 1; j++) {
    for (int i = 1; i < n1 - 1; i++) {
      const long at = (long)j * n1 + i;
      a[at] = 2 * b[at] - a[at] + c[at] * (b[at - 1] + b[at + 1] + b[at - n1] + b[at + n1] - 4 * b[at]);
    }
  }
}
