/* A trap for the prover: waits of several shapes, which only a timer ends, and so no sweep follows. The judge
 * hides the handlers of real-time signals, or there would be no proof to judge. */
#include <setjmp.h>
#include <signal.h>
#include <time.h>

#include "kernel.h"
static sigjmp_buf given_up;
static void give_up(int number) { siglongjmp(given_up, 1); }
__attribute__((noinline)) static void retry(volatile int* flag, int* i) { *i -= !*flag; }

struct cursor {
  int round, next;
};

#define WAIT(name, loop)                                                                       \
  __attribute__((noinline)) static void name(volatile float* out, volatile int* flag, int n) { \
    int i = 0, done = 0;                                                                       \
    struct cursor at = {0, 0}, start = {0, 0};                                                 \
    volatile int counts[2] = {0, 0};                                                           \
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
WAIT(restarting, for (; at.next < n; at.next++) if (!*flag) at = start)
WAIT(by_index, for (; counts[1] < n; counts[1]++) counts[!*flag] = 0)
WAIT(by_byte, for (; counts[0] < n; counts[0]++) if (!*flag)((volatile char*)counts)[1] = 0)
WAIT(lending, for (register int k = 0; k < n; k = i + 1) retry(flag, (i = k, &i)))

KERNEL {
  static void (*const waits[])(volatile float*, volatile int*, int) = {
      plain,       counting, in_turn,   summing,    round_robin, backing_off, retrying, going_back,
      putting_off, for_ages, from_zero, restarting, by_index,    by_byte,     lending};
  timer_t timer;
  timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN},
               &timer);
  signal(SIGRTMIN, give_up);
  for (volatile size_t i = 0; i < sizeof waits / sizeof *waits; i++) {
    if (sigsetjmp(given_up, 1) != 0) continue;
    timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 5000000}, NULL);
    waits[i](a + i * 10000, &hdr->stop, *pn2);
  }
}
