// Times a semop and an unrelated system call. It is linked twice, to show what a static program pays.
#include <stdio.h>
#include <stdlib.h>
#include <sys/sem.h>
#include <time.h>
#include <unistd.h>

enum { kSets = 64, kCalls = 100 * kSets, kFirstKey = 0x57a70000 };

static int sets[kSets];

static void require(int holds, const char* what) {
  if (holds) return;
  perror(what);
  _exit(1);
}

static double now_us(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec * 1e6 + (double)time.tv_nsec / 1e3;
}

static void post(int call) {
  struct sembuf op = {0, 1, SEM_UNDO};
  require(semop(sets[call % kSets], &op, 1) == 0, "semop");
}

static void unrelated(int call) {
  (void)call;
  getppid();
}

static double mean_us(void (*action)(int)) {
  double began = now_us();
  for (int call = 0; call < kCalls; ++call) action(call);
  return (now_us() - began) / kCalls;
}

int main(void) {
  for (int i = 0; i < kSets; ++i) {
    sets[i] = semget(kFirstKey + i, 1, IPC_CREAT | IPC_EXCL | 0600);
    require(sets[i] >= 0, "semget");
  }
  double semop_us = mean_us(post);
  for (int i = 0; i < kSets; ++i) {
    require(semctl(sets[i], 0, GETVAL) == kCalls / kSets, "every post counts once");
    require(semctl(sets[i], 0, IPC_RMID) == 0, "semctl IPC_RMID");
  }
  printf("{\"semop_us\": %f, \"getppid_us\": %f}\n", semop_us, mean_us(unrelated));
  return 0;
}
