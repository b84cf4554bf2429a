// restarter: in each of many children, a second thread calls exec about when the first makes the process's
// first System V call. Prints a line for each new program that fails.

#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sem.h>
#include <sys/wait.h>
#include <unistd.h>

static char* self;
static int delay;

static void* restart(void* unused) {
  usleep(delay);
  execl(self, self, "restarted", NULL);
  abort();
  return unused;
}

int main(int count, char** words) {
  if (count > 1) return usleep(2000);
  self = words[0];
  const int set = semget(IPC_PRIVATE, 1, 0600);
  if (set < 0) abort();
  for (delay = 0; delay < 300; ++delay) {
    if (fork() == 0) {
      if (pthread_create(&(pthread_t){0}, NULL, restart, NULL) != 0) abort();
      for (;;) semop(set, (struct sembuf[]){{0, 1, 0}, {0, -1, 0}}, 2);
    }
    int status = -1;
    wait(&status);
    if (status != 0) dprintf(1, "status %d\n", status);
  }
  return semctl(set, 0, IPC_RMID);
}
