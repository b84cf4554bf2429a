// renumberer: one thread keeps putting a pipe under the two lowest free descriptors, while others make System
// V calls. Prints what went wrong.

#include <linux/futex.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kLeastRounds = 300 };

static atomic_int rounds;
static int set, segment;

static void require(int holds, const char* what) {
  if (holds) return;
  perror(what);
  exit(1);
}

static void* call_once(void* unused) {
  require(semctl(set, 0, GETVAL) == 0, "semctl");
  require(ftok("/", 1) != -1, "ftok");
  void* word = shmat(segment, NULL, 0);
  for (int i = 0; i < 4; i++) require(syscall(SYS_futex, word, FUTEX_WAKE, 1, 0, 0, 0) == 0, "futex");
  require(shmdt(word) == 0, "shmat");
  return unused;
}

static void* start_callers(void* unused) {
  for (pthread_t thread; rounds < kLeastRounds; ++rounds) {
    require(pthread_create(&thread, NULL, call_once, NULL) == 0, "pthread_create");
    pthread_join(thread, NULL);
  }
  return unused;
}

int main(void) {
  int ends[2];
  require(pipe(ends) == 0, "pipe");
  const int lowest = dup(0);
  close(lowest);
  set = semget(IPC_PRIVATE, 1, 0600);
  segment = shmget(IPC_PRIVATE, 1, 0600);
  pthread_t starter;
  pthread_create(&starter, NULL, start_callers, NULL);
  for (char byte = 0; rounds < kLeastRounds; usleep(100), byte ^= 1) {
    const int number = lowest + byte;
    require(dup2(ends[1], number) == number, "dup2");
    usleep(100);
    require(write(number, &byte, 1) == 1 && close(number) == 0 && read(ends[0], &byte, 1) == 1, "the pipe");
  }
  pthread_join(starter, NULL);
  return semctl(set, 0, IPC_RMID) != 0 || shmctl(segment, IPC_RMID, NULL) != 0;
}
