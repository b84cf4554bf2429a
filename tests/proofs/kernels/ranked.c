/* Each trace is added to a private histogram, whose cells the data choose. */
#include "kernel.h"
static int n1, n2;

__attribute__((noinline)) static void count(int* cells, const float* trace, int n) {
  for (int i = 0; i < n; i++) cells[(int)(trace[i] * 99)]++;
}

KERNEL {
  n1 = *pn1, n2 = *pn2;
  int* cells = calloc(100, sizeof(int));
  for (long j = 0; j < n2; j++) {
    count(cells, b + j * n1, n1);
    for (int i = 0; i < n1; i++) a[j * n1 + i] = cells[(int)(b[j * n1 + i] * 99)];
  }
  free(cells);
}
