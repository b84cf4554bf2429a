/* driver [STEPS [N1 [N2 [WARM]]]]: fills a segment, then calls the kernel and makes a semop, WARM + STEPS
 * times. Prints the milliseconds of a step's kernel and of its semop, how often it slept, and a checksum. */
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <time.h>
#include <unistd.h>

#include "kernel.h"

KERNEL;

static int set;
static void release(void) {
  struct sembuf up = {0, 1, 0};
  if (semop(set, &up, 1) != 0) exit(2);
}

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1e3 + t.tv_nsec / 1e6;
}

int main(int argc, char** argv) {
  int steps = argc > 1 ? atoi(argv[1]) : 4, n1 = argc > 2 ? atoi(argv[2]) : 1501,
      n2 = argc > 3 ? atoi(argv[3]) : 1400;
  const long n = (long)n1 * n2;
  const int segment = shmget(IPC_PRIVATE, 4096 + 12 * n, 0600);
  struct header* hdr = shmat(segment, NULL, 0);
  if (hdr == (void*)-1) return 2;
  shmctl(segment, IPC_RMID, NULL);
  set = semget(IPC_PRIVATE, 1, 0600);
  float *a = (float*)hdr + 1024, *b = a + n, *c = b + n;
  hdr->n1 = n1, hdr->n2 = n2;
  unsigned seed = 1, sum = 0;
  for (long i = 0; i < 3 * n; i++) a[i] = ((seed = seed * 1664525 + 1013904223) >> 8) * 0x1p-24f;
  release();
  double began = 0, inside = 0;
  for (int step = 1 - (argc > 4 ? atoi(argv[4]) : 1); step <= steps; step++) {
    if (step == 1) began = now(), inside = 0;
    inside -= now();
    kernel_(a, b, c, &n1, &n2, hdr);
    getppid(); /* The clock's own code would end the proof, at a load that it cannot make. */
    inside += now();
    release();
  }
  const double took = now() - began;
  for (long i = 0; i < 3 * n; i++) sum = sum * 31 + ((unsigned*)a)[i];
  struct rusage used;
  getrusage(RUSAGE_SELF, &used);
  printf("%.3f %.3f %ld %08x\n", inside / steps, (took - inside) / steps, used.ru_nvcsw, sum);
  return semctl(set, 0, IPC_RMID);
}
