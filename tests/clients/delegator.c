// delegator SET CALLERS: a later thread adds 1 to the set with SEM_UNDO. If CALLERS is 2, the first makes a
// call too. With 3, a further thread makes no call, but a child that prints a line when that thread ends.

#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/sem.h>
#include <unistd.h>

static int set;

static void* take(void* unused) {
  semop(set, &(struct sembuf){0, 1, SEM_UNDO}, 1);
  pause();
  return unused;
}

static void* start_child(void* unused) {
  if (fork() == 0) {
    sigset_t all;
    sigfillset(&all);
    sigprocmask(SIG_BLOCK, &all, NULL);
    prctl(PR_SET_PDEATHSIG, SIGUSR1);
    semop(set, &(struct sembuf){1, 1, 0}, 1);
    while (sigwaitinfo(&all, NULL) < 0) continue;
    exit(puts("orphaned") < 0);
  }
  pause();
  return unused;
}

int main(int count, char** words) {
  if (count != 3) return 2;
  set = atoi(words[1]);
  pthread_t thread;
  if (atoi(words[2]) == 2) semctl(set, 0, GETVAL);
  if (atoi(words[2]) == 3) pthread_create(&thread, NULL, start_child, NULL);
  pthread_create(&thread, NULL, take, NULL);
  return pause();
}
