/* Rewrites a segment in each step, with a release between steps, beside one kind of handler. */
#define _GNU_SOURCE
#include <setjmp.h>
#include <stdio.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/wait.h>

#include "handlers.h"

enum { kFloats = 2048 * 1024, kSteps = 4 };
static sigjmp_buf out;
static volatile long ticks;

static void clean_up(int number) { fprintf(stderr, "signal %d\n", number), exit(1); }
static void jump(int number) { siglongjmp(out, 1); }
static void count(int number) { ++ticks; }

static void reap(int number) {
  while (waitpid(-1, 0, WNOHANG) > 0) ++ticks;
}

int main(int argc, char** argv) {
  way = argv[1];
  if (is("unseen")) set_unseen(SIGTERM, clean_up);
  const int segment = shmget(IPC_PRIVATE, kFloats * sizeof(float), 0600), set = semget(IPC_PRIVATE, 1, 0600);
  float* field = shmat(segment, 0, 0);
  shmctl(segment, IPC_RMID, 0);
  memset(field, 1, kFloats * sizeof(float));
  if (is("many")) run_many_handlers();
  if (is("exit") || is("many") || is("count")) signal(SIGTERM, clean_up);
  if (is("reap") || is("fired")) signal(SIGCHLD, reap);
  if (is("jump")) signal(SIGALRM, jump);
  if (is("crash")) signal(SIGSEGV, clean_up);
  if (is("one-shot") || is("sandboxed")) sysv_signal(SIGALRM, clean_up), alarm(600);
  if (is("sandboxed")) enter_sandbox();
  if (is("raw")) set_raw(SIGTERM, clean_up);
  if (is("count")) signal(SIGALRM, count), ualarm(5000, 5000);
  for (int step = 0; step < kSteps; ++step) {
    while (semop(set, &(struct sembuf){0, 1, 0}, 1) != 0) continue;
    if (is("fired")) raise(SIGCHLD);
    for (long i = 0; i < kFloats; ++i) field[i] = field[i] * 0.5F + 1;
  }
  ualarm(0, 0);
  return semctl(set, 0, IPC_RMID);
}
