/* Ranks rewrite slabs of their own, release, and meet. Prints the GB/s that their node saves. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static long option(char** words, const char* name, long otherwise) {
  while (*++words) {
    if (!strncmp(*words, name, strlen(name))) return atol(*words + strlen(name));
  }
  return otherwise;
}

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + 1e-9 * time.tv_nsec;
}

int main(int count, char** words) {
  const long ranks = option(words, "ranks=", 1), size = option(words, "mb=", 16) << 20;
  const long steps = option(words, "steps=", 100), warm = option(words, "warm=", 12);
  pthread_barrier_t* barrier = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_barrierattr_t shared = {0};
  pthread_barrierattr_setpshared(&shared, 1);
  pthread_barrier_init(barrier, &shared, ranks);
  long rank = ranks - 1;
  while (rank > 0 && fork() != 0) rank--;
  const int segment = shmget(IPC_PRIVATE, size, 0600), set = semget(IPC_PRIVATE, 1, 0600);
  double *slab = shmat(segment, NULL, 0), began = 0;
  for (long step = -warm; step < steps; step++) {
    if (step == 0) began = now();
    for (long i = 0; i < size / 8; i++) slab[i] += 1;
    pthread_barrier_wait(barrier);
    semop(set, &(struct sembuf){0, 1, 0}, 1);
    pthread_barrier_wait(barrier);
  }
  const double took = now() - began;
  if (slab[size / 8 - 1] != steps + warm) abort();
  if (rank > 0) return 0;
  for (int status; wait(&status) > 0;) {
    if (status != 0) abort();
  }
  printf("%.2f\n", 1e-9 * ranks * steps * size / took);
}
