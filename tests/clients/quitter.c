// Adds 1 to a set with SEM_UNDO in each of many children. Each byte of input ends one child, from a thread
// that has made no call. Usage: quitter SET CHILDREN
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kIdlers = 3, kMutexes = 100, kBetweenMutexes = 64 << 10 };

// The thread's exit has to fault each of them in again, so the other threads get ahead of it.
static void lock_robust_mutexes(void) {
  const size_t size = (size_t)kMutexes * kBetweenMutexes;
  char* memory = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_mutexattr_t robust;
  pthread_mutexattr_init(&robust);
  pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
  for (char* at = memory; at < memory + size; at += kBetweenMutexes) {
    pthread_mutex_init((pthread_mutex_t*)at, &robust);
    pthread_mutex_lock((pthread_mutex_t*)at);
  }
  madvise(memory, size, MADV_DONTNEED);
}

static void* quit(void* unused) {
  if (getchar() != EOF) _exit(0);
  return unused;
}

static void* idle(void* unused) {
  pause();
  return unused;
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  for (int child = 0; child < atoi(argv[2]); child++) {
    if (fork() != 0) continue;
    pthread_t thread;
    for (int i = 0; i <= kIdlers; i++) pthread_create(&thread, NULL, i == 0 ? quit : idle, NULL);
    semctl(atoi(argv[1]), 0, GETVAL);  // the kernel takes later entries of a robust list first
    lock_robust_mutexes();
    semop(atoi(argv[1]), &(struct sembuf){0, 1, SEM_UNDO}, 1);
    for (;;) pause();
  }
  while (wait(NULL) > 0) continue;
  return 0;
}
