// inline-reader HOW: reads nothing by inline calls in a storm of signals, and prints any error. HOW is the
// way in which its handler comes to restart no calls: sigaction, siginterrupt, syscall or inline. With the
// last, which the shim cannot see, the storm starts after the first read.

#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#pragma GCC diagnostic ignored "-Wdeprecated-declarations"

static volatile sig_atomic_t handled;

static void set_period(long microseconds) {
  setitimer(ITIMER_REAL, &(struct itimerval){{0, microseconds}, {0, microseconds}}, NULL);
}

// The storm must end by itself, since a traced program gets nothing else done during it.
static void count(int signal) {
  handled = handled + (signal != 0);
  if (handled == 200) set_period(1000);
}

// The third argument is 0.
static inline __attribute__((always_inline)) long call_inline(long number, long first, void* second,
                                                              long fourth) {
  register long r10 __asm__("r10") = fourth;
  __asm__ volatile("syscall"
                   : "+a"(number)
                   : "D"(first), "S"(second), "d"(0L), "r"(r10)
                   : "rcx", "r11", "memory");
  return number;
}

int main(int argc, char** words) {
  if (argc != 2) return 2;
  const long file = open("/proc/self/exe", O_RDONLY);
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = count, .sa_flags = SA_RESTART}, NULL);
  if (strcmp(words[1], "sigaction") == 0) sigaction(SIGALRM, &(struct sigaction){.sa_handler = count}, NULL);
  if (strcmp(words[1], "siginterrupt") == 0) siginterrupt(SIGALRM, 1);
  long action[4];  // in the kernel's form
  syscall(SYS_rt_sigaction, SIGALRM, NULL, action, 8);
  action[1] &= ~SA_RESTART;
  if (strcmp(words[1], "syscall") == 0) syscall(SYS_rt_sigaction, SIGALRM, action, NULL, 8);
  if (strcmp(words[1], "inline") == 0) {
    call_inline(SYS_rt_sigaction, SIGALRM, action, 8);
  } else {
    set_period(15);
  }
  for (int round = 0; handled < 300; ++round) {
    const long result = call_inline(SYS_read, file, action, 0);
    if (result != 0) return puts(strerror((int)-result)) >= 0;
    if (round == 0) set_period(1000);
  }
  return 0;
}
