/* A trap for the prover: libc writes nothing for a move onto itself. */
#include "kernel.h"
volatile long shift;

KERNEL {
  const long n = (long)*pn1 * *pn2;
  for (long i = 0; i < n; i++) a[i] = 1;
  memmove(b, b + shift, n * sizeof *b);
}
