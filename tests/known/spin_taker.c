// Takes a spin lock in a segment for 10 s, and prints how many turns it had in the middle six.
//
// A system call writes beside the lock, so its page keeps moving. Each turn first faults at many other
// places, so the agent cannot tell which word is the lock.

#include <stdatomic.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/shm.h>
#include <time.h>
#include <unistd.h>

struct Shared {
  atomic_int lock;
  char beside[64];
  _Alignas(4096) char places[20][2 << 20];
};

int main(void) {
  struct Shared* shared = shmat(shmget(1, sizeof *shared, IPC_CREAT | 0600), NULL, 0);
  long turns = 0;
  for (time_t began = time(NULL), age = 0; age < 10;) {
    while (atomic_exchange(&shared->lock, 1) != 0) continue;
    usleep(1000);
    age = time(NULL) - began;
    turns += age >= 2 && age < 8;
    madvise(shared->places, sizeof shared->places, MADV_DONTNEED);
    for (size_t i = 0; i < sizeof shared->places / sizeof *shared->places; ++i) shared->places[i][0] = 1;
    if (getrandom(shared->beside, sizeof shared->beside, 0) < 0) return 1;
    atomic_store(&shared->lock, 0);
  }
  printf("%ld\n", turns);
  return 0;
}
