/* sponge.c beside a handler that only sets a flag. Keyspan traces it if it is static. */
#include <signal.h>
#define kernel_ sponge
#include "sponge.c"
#undef kernel_

static volatile sig_atomic_t noted;
static void note(int number) { noted = 1; }

KERNEL {
  signal(SIGUSR1, note);
  sponge(a, b, c, pn1, pn2, hdr);
}
