/* counters KEY OFFSET: counts for ever in the word at that offset of a segment. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/shm.h>

__attribute__((noinline)) static void count_for_ever(volatile long* counter) {
  for (;;) *counter += 1; /* THE SHARED WRITE */
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  char* segment = shmat(shmget(atoi(argv[1]), 1 << 16, IPC_CREAT | 0600), NULL, 0);
  if (segment == (void*)-1) return 1;
  puts("counting");
  fflush(stdout);
  count_for_ever((long*)(segment + atoi(argv[2])));
}
