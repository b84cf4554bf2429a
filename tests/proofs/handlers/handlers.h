#pragma once

/* Unusual ways to set a handler. */

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static const char* way;

static inline int is(const char* name) { return strcmp(way, name) == 0; }

/* Past libc's sigaction. With INLINE it is past libc altogether. */
static inline void set_raw(int number, void (*handler)(int)) {
  unsigned long action[4];
  signal(number, SIG_IGN);
  syscall(SYS_rt_sigaction, number, 0, action, 8);
  action[0] = (unsigned long)handler;
#ifdef INLINE
  long result = SYS_rt_sigaction;
  register long size __asm__("r10") = 8;
  __asm__ volatile("syscall"
                   : "+a"(result)
                   : "D"(number), "S"(action), "d"(0), "r"(size)
                   : "rcx", "r11", "memory");
#else
  syscall(SYS_rt_sigaction, number, action, 0, 8);
#endif
}

/* By an inline call whose number is a variable, which no search of the code can find. */
static inline void set_unseen(int number, void (*handler)(int)) {
  static volatile long call = SYS_rt_sigaction;
  unsigned long action[4];
  signal(number, SIG_IGN);
  syscall(SYS_rt_sigaction, number, 0, action, 8);
  action[0] = (unsigned long)handler;
  long result = call;
  register long size __asm__("r10") = 8;
  __asm__ volatile("syscall"
                   : "+a"(result)
                   : "D"(number), "S"(action), "d"(0), "r"(size)
                   : "rcx", "r11", "memory");
}

#ifdef OLD_LIBC
struct Vector {
  void (*handler)(int);
  int mask, flags;
};
int old_sigvec(int number, const struct Vector* given, struct Vector* old);
__asm__(".symver old_sigvec, sigvec@GLIBC_2.2.5");
#endif

/* Each of these bytes is a handler that just returns. */
extern const char kReturns[];
__asm__(".pushsection .text\nkReturns: .fill 100, 1, 0xc3\n.popsection");

/* Uses up the guards, and the tracer's latches. */
static inline void run_many_handlers(void) {
  for (int i = 0; i < 100; ++i) {
    signal(SIGUSR2, (void (*)(int))(kReturns + i)), raise(SIGUSR2);
    sysv_signal(SIGUSR2, (void (*)(int))(kReturns + i));
  }
}

/* From now on the thread, and those that it makes, are killed if they look at a timer or at pending signals.
 */
static inline void enter_sandbox(void) {
  struct sock_filter code[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_getitimer, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_rt_sigtimedwait, 1, 0), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS)};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){5, code}) != 0) abort();
}
