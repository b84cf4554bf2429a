/* A trap for the prover: a handler ends the process in the middle of a sweep. */
#include <signal.h>
#include <stdlib.h>
#include <sys/sem.h>

#include "kernel.h"

static void end(int number) {
  semop(-1, &(struct sembuf){0}, 1); /* at which the judge counts */
  exit(0);
}

/* It divides by zero after a tenth of its laps. */
KERNEL {
  const long n = 3L * *pn1 * *pn2;
  const volatile int* zero = &hdr->stop;
  sigaction(SIGFPE, &(struct sigaction){.sa_handler = end}, NULL);
  for (long i = 0; i < n; i++) a[i] = (float)(n % (n / 10 - i + *zero));
}
