// restarter [failing | first]: in each of many children, a second thread calls exec about when the first
// makes the process's first System V call. Prints a line for each new program that fails. With `failing`, a
// third thread keeps making execs that fail, and with `first` the first thread does.

#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sem.h>
#include <sys/wait.h>
#include <unistd.h>

static char* self;
static int delay;

static void* restart(void* unused) {
  usleep(delay);
  execl(self, self, "restarted", NULL);
  dprintf(1, "exec: %m\n");
  abort();
  return unused;
}

static void* fail_to_restart(void* unused) {
  while (execl("/missing", self, NULL) != 0) continue;
  return unused;
}

static void sleep_beside_failures(int set) {
  int error = EAGAIN;  // which Linux gives while another thread is in an exec
  while (error == EAGAIN) error = pthread_create(&(pthread_t){0}, NULL, fail_to_restart, NULL);
  if (error != 0) abort();
  for (;;) semtimedop(set, &(struct sembuf){0, -1, 0}, 1, &(struct timespec){0, 1000000});
}

int main(int count, char** words) {
  if (count > 1 && strcmp(words[1], "restarted") == 0) return usleep(2000);
  self = words[0];
  const int set = semget(IPC_PRIVATE, 1, 0600);
  if (set < 0) abort();
  for (int round = 0; round < 300; ++round) {
    delay = count > 1 ? 500 + 5 * round : round;
    if (fork() == 0) {
      if (count > 1 && strcmp(words[1], "first") == 0)
        semctl(set, 0, GETVAL);  // so that its execs are announced
      if (pthread_create(&(pthread_t){0}, NULL, restart, NULL) != 0) abort();
      if (count > 1 && strcmp(words[1], "first") == 0) fail_to_restart(NULL);
      if (count > 1) sleep_beside_failures(set);
      for (;;) semop(set, (struct sembuf[]){{0, 1, 0}, {0, -1, 0}}, 2);
    }
    int status = -1;
    wait(&status);
    if (status != 0) dprintf(1, "status %d\n", status);
  }
  return semctl(set, 0, IPC_RMID);
}
