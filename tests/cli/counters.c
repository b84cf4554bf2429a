/* counters KEY OFFSET [count|watch]: counts for ever in the word at that offset of a segment. With a third
   argument it pauses between accesses, so that they run at the page's shard, and `watch` only reads. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/shm.h>
#include <unistd.h>

__attribute__((noinline)) static void count_for_ever(volatile long* counter) {
  for (;;) *counter += 1; /* THE SHARED WRITE */
}

int main(int argc, char** argv) {
  if (argc < 3) return 2;
  char* segment = shmat(shmget(atoi(argv[1]), 1 << 16, IPC_CREAT | 0600), NULL, 0);
  if (segment == (void*)-1) return 1;
  puts("counting");
  fflush(stdout);
  volatile long* counter = (long*)(segment + atoi(argv[2]));
  if (argc == 3) count_for_ever(counter);
  while (argv[3][0] == 'w' && *counter >= 0) usleep(100);
  for (;; usleep(100)) *counter += 1;
}
