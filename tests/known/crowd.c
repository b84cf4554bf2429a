// crowd waits|processes: prints a line once 12,000 threads are about to wait in a segment together, or once
// as many processes exist.

#include <linux/futex.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kCount = 12000 };

static pthread_barrier_t start;

static void* wait_on(void* word) {
  pthread_barrier_wait(&start);
  syscall(SYS_futex, word, FUTEX_WAIT, 0, NULL, NULL, 0);
  return NULL;
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  const int waits = argv[1][0] == 'w';
  char(*pages)[4096] = waits ? shmat(shmget(IPC_PRIVATE, kCount * sizeof *pages, 0600), NULL, 0) : NULL;
  pthread_attr_t small;
  pthread_attr_init(&small);
  pthread_attr_setstacksize(&small, 64 << 10);
  pthread_barrier_init(&start, NULL, waits ? kCount + 1 : 1);
  for (int i = 0; i < kCount; ++i) {
    pthread_t thread;
    if (waits && pthread_create(&thread, &small, wait_on, pages + i) != 0) return 1;
    if (!waits && fork() == 0) return pause();
  }
  puts("ready");
  fflush(stdout);
  pthread_barrier_wait(&start);
  return pause();
}
