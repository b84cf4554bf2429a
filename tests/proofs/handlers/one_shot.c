/* Prints what can be seen of one-shot handlers, in a process that has a segment. */
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/shm.h>
#include <sys/wait.h>

#include "handlers.h"

static void note(int number);

static void show(const char* moment, int number) {
  struct sigaction action;
  sigaction(number, 0, &action);
  printf("%s: ours %d, default %d, flags %x\n", moment, action.sa_handler == note,
         action.sa_handler == SIG_DFL,
         action.sa_flags & (SA_RESETHAND | SA_NODEFER | SA_SIGINFO | SA_RESTART));
}

static void note(int number) { show("in the handler", number); }

static void run(void) {
  const int segment = shmget(IPC_PRIVATE, 4096, 0600);
  shmat(segment, 0, 0), shmctl(segment, IPC_RMID, 0);
  if (is("many")) run_many_handlers();
  if (is("sandboxed")) enter_sandbox();
  printf("refused %d\n", sysv_signal(SIGUSR1, SIG_ERR) == SIG_ERR && sysv_signal(SIGKILL, note) == SIG_ERR);
  sysv_signal(SIGCHLD, note), show("set", SIGCHLD);
  raise(SIGCHLD), raise(SIGCHLD), show("after two that are ignored by default", SIGCHLD);
  printf("replaced the default %d\n", sysv_signal(SIGCHLD, note) == SIG_DFL);
  printf("replaced ours %d\n", signal(SIGCHLD, note) == note);
  raise(SIGCHLD), raise(SIGCHLD);
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = note, .sa_flags = SA_RESETHAND | SA_RESTART}, 0);
  raise(SIGUSR1), raise(SIGUSR1);
}

int main(int argc, char** argv) {
  way = argv[1];
  setvbuf(stdout, 0, _IONBF, 0);
  if (fork() == 0) return run(), 0;
  int status = 0;
  wait(&status);
  return printf("killed by %d\n", WTERMSIG(status)) < 0;
}
