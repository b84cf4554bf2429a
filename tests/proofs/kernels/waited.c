/* A trap for the prover: waits of several shapes, which only an alarm ends, and so no sweep follows. */
#include <setjmp.h>
#include <signal.h>
#include <unistd.h>

#include "kernel.h"
static sigjmp_buf given_up;
static void give_up(int number) { siglongjmp(given_up, 1); }
__attribute__((noinline)) static void retry(volatile int* flag, int* i) { *i -= !*flag; }

#define WAIT(name, loop)                                                                       \
  __attribute__((noinline)) static void name(volatile float* out, volatile int* flag, int n) { \
    int i = 0, done = 0;                                                                       \
    out[0] = 1;                                                                                \
    loop;                                                                                      \
    for (int k = 0; k < 9000; k++) out[k] = i + done;                                          \
  }
WAIT(plain, while (!*flag) continue)
WAIT(counting, while (!*flag) i++)
WAIT(in_turn, while (done < n) if (*flag) done++)
WAIT(summing, while (done < n) for (done = i = 0; i < n; i++) done += *flag)
WAIT(round_robin, for (; !*flag; i++) if (i == n) i = 0)
WAIT(backing_off, for (i = 1; !*flag; i = i < n ? 2 * i : i) for (volatile int k = 0; k < i; k++) continue)
WAIT(retrying, for (; i < n; i++) retry(flag, &i))
WAIT(going_back, for (; i < n; i++) if (!*flag) i--)
WAIT(putting_off, for (; i != n; i++) n += !*flag)
WAIT(for_ages, for (long k = 0; k < (long)n << 50 && !*flag; k++) continue)
WAIT(from_zero, for (unsigned long left = n / 99999; !*flag && --left;) continue)

KERNEL {
  static void (*const waits[])(volatile float*, volatile int*, int) = {
      plain,    counting,   in_turn,     summing,  round_robin, backing_off,
      retrying, going_back, putting_off, for_ages, from_zero};
  signal(SIGALRM, give_up);
  for (volatile size_t i = 0; i < sizeof waits / sizeof *waits; i++) {
    if (sigsetjmp(given_up, 1) != 0) continue;
    ualarm(5000, 0);
    waits[i](a + i * 10000, &hdr->stop, *pn2);
  }
}
