/* Rows of a sparse matrix, whose lengths and columns are in the segment, and then a search that stops early.
 */
#include "kernel.h"
KERNEL {
  long n = (long)*pn1 * *pn2, i;
  for (i = 0; i < n; i++) {
    float sum = 0;
    int k, end = 9 * b[i];
    for (k = 0; k < end; k++) sum += c[(int)(b[k] * 1000)];
    for (k = 0; k < 40; k++) {
      if (c[k] > sum) break;
    }
    a[i] = k;
  }
}
