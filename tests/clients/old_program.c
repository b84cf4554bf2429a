// old-program KEY ROUNDS: adds to a counter in a segment under a semaphore, prints the sum and its libc's
// version, and waits for the end of its input.

#include <gnu/libc-version.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/stat.h>

int main(int argc, char** argv) {
  struct stat root;
  if (argc != 3 || stat("/", &root) != 0 || !S_ISDIR(root.st_mode)) return 2;
  const int set = semget(atoi(argv[1]), 1, IPC_CREAT | 0666);
  volatile long* sum = shmat(shmget(atoi(argv[1]), sizeof *sum, IPC_CREAT | 0666), NULL, 0);
  struct sembuf lock[] = {{0, 0, 0}, {0, 1, SEM_UNDO}}, unlock = {0, -1, SEM_UNDO};
  for (int rounds = atoi(argv[2]); rounds > 0; --rounds) {
    if (semop(set, lock, 2) != 0) return 1;
    *sum = *sum + 1;
    if (semop(set, &unlock, 1) != 0) return 1;
  }
  printf("%ld %s\n", *sum, gnu_get_libc_version());
  fflush(stdout);
  while (getchar() != EOF) continue;
  return 0;
}
