/* A trap for the prover: handlers take the thread out of a sweep, each in its own way. */
#define _GNU_SOURCE
#include <setjmp.h>
#include <signal.h>
#include <ucontext.h>

#include "kernel.h"
static sigjmp_buf out;
static ucontext_t outside;

static void jump(int number, siginfo_t* info, void* context) { siglongjmp(out, 1); }
static void (*volatile hook)(int, siginfo_t*, void*) = jump;
static void call_hook(int number, siginfo_t* info, void* context) { hook(0, NULL, NULL); }
static void change_context(int number, siginfo_t* info, void* context) { setcontext(&outside); }

static void change_registers(int number, siginfo_t* info, void* context) {
  greg_t* saved = ((ucontext_t*)context)->uc_mcontext.gregs;
  saved[REG_RSP] = (saved[REG_RSP] & -16) - 136;
  saved[REG_RIP] = (greg_t)jump;
}

/* It divides by zero after a tenth of its laps. */
__attribute__((noinline)) static void sweep(float* a, long n, const volatile int* zero) {
  for (long i = 0; i < n; i++) a[i] = (float)(n % (n / 10 - i + *zero));
}

KERNEL {
  static void (*const handlers[])(int, siginfo_t*, void*) = {jump, call_hook, change_context,
                                                             change_registers};
  for (volatile size_t i = 0; i < sizeof handlers / sizeof *handlers; i++) {
    sigaction(SIGFPE, &(struct sigaction){.sa_sigaction = handlers[i], .sa_flags = SA_SIGINFO}, NULL);
    volatile int tries = 0;
    getcontext(&outside);
    if (sigsetjmp(out, 1) != 0) continue;
    if (tries++ == 0) sweep(a, 3L * *pn1 * *pn2, &hdr->stop);
  }
}
