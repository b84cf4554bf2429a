/* Each trace goes through a new private buffer, and a histogram whose cells the data choose. */
#include "kernel.h"
static int n1, n2;

__attribute__((noinline)) static void count(int* cells, const float* trace, int n) {
  for (int i = 0; i < n; i++) cells[(int)(trace[i] * 99)]++;
}

KERNEL {
  n1 = *pn1, n2 = *pn2;
  for (long j = 0; j < n2; j++) {
    int* cells = calloc(100 + (int)(b[j] * 50), sizeof(int));
    if (!cells) exit(2);
    count(cells, b + j * n1, n1);
    for (int i = 0; i < n1; i++) a[j * n1 + i] = cells[(int)(b[j * n1 + i] * 99)];
    free(cells);
  }
}
