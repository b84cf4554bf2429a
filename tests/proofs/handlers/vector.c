/* Prints what BSD's sigvec sets and reports, for each choice of flags. */
#define _GNU_SOURCE
#define OLD_LIBC
#include <stdio.h>

#include "handlers.h"

static volatile int runs;

static void note(int number) { ++runs; }

int main(void) {
  for (int flags = 0; flags < 8; ++flags) {
    struct Vector old;
    struct sigaction action;
    if (old_sigvec(SIGUSR1, &(struct Vector){note, 1 << flags, flags}, 0) != 0) return 1;
    sigaction(SIGUSR1, 0, &action), raise(SIGUSR1), old_sigvec(SIGUSR1, 0, &old);
    printf("%x %d %d %x %x\n", action.sa_flags, runs, old.handler == note, old.mask, old.flags);
  }
  return printf("%d\n", old_sigvec(SIGKILL, &(struct Vector){note}, 0)) < 0;
}
