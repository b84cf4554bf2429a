/* Each kernel gets three shared arrays of n1 * n2 floats (n1 runs fastest), and a shared header with n1 and
 * n2. */
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

struct header {
  int n1, n2;
  volatile int stop;
};
#define KERNEL void kernel_(float* a, float* b, float* c, int* pn1, int* pn2, struct header* hdr)
