// crowd KIND COUNT: starts COUNT processes and prints "ready". A line on standard input then makes all end.
//   idle      sleep on a pipe
//   attached  the same, with a matrix in a segment that this process has read
//   calling   sleep in semop
//   groups    each has a group of its own, and is ended by killpg
// crowd column COUNT: writes the first column of the matrix.

#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kRows = 16384, kRowSize = 4 * 4096, kKey = 7 };

static void must(int holds, const char* what) {
  if (holds) return;
  perror(what);
  exit(1);
}

static volatile char* attach_matrix(void) {
  void* matrix = shmat(shmget(kKey, (size_t)kRows * kRowSize, IPC_CREAT | 0600), NULL, 0);
  must(matrix != (void*)-1, "shmat");
  return matrix;
}

int main(int argc, char** argv) {
  must(argc == 3, "usage");
  const char* kind = argv[1];
  const int count = atoi(argv[2]), calls = strcmp(kind, "calling") == 0,
            has_groups = strcmp(kind, "groups") == 0;
  if (strcmp(kind, "column") == 0) {
    volatile char* matrix = attach_matrix();
    for (long row = 0; row < count; ++row) matrix[row * kRowSize] = 1;
    return 0;
  }
  if (strcmp(kind, "attached") == 0) {
    volatile char* matrix = attach_matrix();
    for (long at = 0; at < (long)kRows * kRowSize; at += 4096) (void)matrix[at];
  }
  int ends[2];
  must(pipe(ends) == 0, "pipe");
  const int set = calls ? semget(IPC_PRIVATE, 1, 0600) : 0;
  pid_t* children = calloc(count, sizeof(pid_t));
  for (int i = 0; i < count; ++i) {
    must((children[i] = fork()) >= 0, "fork");
    if (children[i] == 0) {
      char byte;
      close(ends[1]);
      _exit(calls ? semop(set, &(struct sembuf){0, -1, 0}, 1) != 0 : read(ends[0], &byte, 1) != 0);
    }
    if (has_groups) must(setpgid(children[i], children[i]) == 0, "setpgid");
  }
  while (calls && semctl(set, 0, GETNCNT) < count) usleep(10000);
  puts("ready");
  fflush(stdout);

  getchar();
  if (calls) must(semop(set, &(struct sembuf){0, (short)count, 0}, 1) == 0, "semop");
  for (int i = 0; has_groups && i < count; ++i) must(killpg(children[i], SIGTERM) == 0, "killpg");
  close(ends[1]);
  for (int status; wait(&status) > 0;) must(status == (has_groups ? SIGTERM : 0), "a child's status");
  free(children);
  return 0;
}
