// Takes a spin lock in a segment for 10 s, and prints how many turns it had in the middle six.

#include <stdatomic.h>
#include <stdio.h>
#include <sys/shm.h>
#include <time.h>
#include <unistd.h>

int main(void) {
  atomic_int* lock = shmat(shmget(1, 4096, IPC_CREAT | 0600), NULL, 0);
  long turns = 0;
  for (time_t began = time(NULL), age = 0; age < 10;) {
    while (atomic_exchange(lock, 1) != 0) continue;
    usleep(1000);
    age = time(NULL) - began;
    turns += age >= 2 && age < 8;
    atomic_store(lock, 0);
  }
  printf("%ld\n", turns);
  return 0;
}
