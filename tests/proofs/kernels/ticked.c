/* sponge.c under a timer, whose handler counts 5,000 ticks a second. */
#include <signal.h>
#include <sys/time.h>
#define kernel_ sponge
#include "sponge.c"
#undef kernel_

static volatile int ticks;
static void tick(int number) { ticks++; }

KERNEL {
  const struct itimerval often = {{0, 200}, {0, 200}}, never = {{0, 0}, {0, 0}};
  signal(SIGALRM, tick);
  setitimer(ITIMER_REAL, &often, NULL);
  sponge(a, b, c, pn1, pn2, hdr);
  setitimer(ITIMER_REAL, &never, NULL);
}
