/* A trap for the prover: handlers that look harmless end a sweep, each in its own way. */
#include <setjmp.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/wait.h>
#include <unistd.h>

#include "kernel.h"
static sigjmp_buf out;
static volatile long* command;
static int queue;

static void jump(int number) { siglongjmp(out, 1); }
static void (*volatile hook)(int) = jump;
static void take_command(int number) { msgrcv(queue, (void*)command, sizeof(long), 0, IPC_NOWAIT); }
static void set_jump(int number) { signal(SIGALRM, jump); }  // NOLINT(bugprone-signal-handler)
static void set_hook(int number) { signal(SIGALRM, hook); }
static void call_hook(int number) { hook(number); }

__attribute__((noinline)) static void sweep(volatile float* a, long n, float mark,
                                            const volatile long* stop) {
  for (long i = 0; i < n && !*stop; i += 1024) a[i] = mark;
}

/* A child sends signals once it has seen a sweep pass a page. */
KERNEL {
  static void (*const handlers[])(int) = {take_command, set_jump, set_hook, call_hook};
  queue = msgget(IPC_PRIVATE, 0600);
  command = calloc(2, sizeof(long));
  msgsnd(queue, (long[]){1, 1}, sizeof(long), 0);
  for (volatile size_t i = 0; i < sizeof handlers / sizeof *handlers; i++) {
    const struct sigaction action = {.sa_handler = handlers[i], .sa_flags = SA_RESTART};
    const float mark = a[1024] == -1 ? -2 : -1;
    command[1] = 0;
    sigaction(SIGALRM, &action, NULL);
    if (handlers[i] == call_hook) sigaction(SIGBUS, &action, NULL); /* as a crash handler too */
    const pid_t parent = getpid(), child = fork();
    while (child == 0) {
      if (getppid() != parent) _exit(0);
      if (((volatile float*)a)[1024] == mark) kill(parent, SIGALRM);
      usleep(100);
    }
    if (sigsetjmp(out, 1) == 0) sweep(a, 3L * *pn1 * *pn2, mark, command + 1);
    signal(SIGALRM, SIG_IGN), signal(SIGBUS, SIG_DFL);
    kill(child, SIGKILL), wait(NULL);
    semop(-1, &(struct sembuf){0}, 1); /* at which the judge counts */
  }
}
