"""Large saves, which workers protect and copy, beside programs that keep writing, forking and moving the pages."""

import subprocess

import pytest
from localcluster import run_checked

# In each round, the process writes one word of every page. While a release saves those, a second writer stores to a
# few of the pages. The other node then checks both words.
RACER = r"""#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
enum { kPages = 2048, kSize = kPages * 4096, kRounds = 60, kStride = 97 };
volatile int (*pages)[1024];
int set, lap;
char way;
void step(int which, int change) { if (semop(set, &(struct sembuf){which, change}, 1) != 0) exit(2); }
void store(void) { for (int page = lap % kStride; page < kPages; page += kStride) pages[page][1] = lap; }
void* race(void* unused) {
  nanosleep(&(struct timespec){0, rand() % 600000}, 0);
  if (way == 'm') pages = mremap((void*)pages, kSize, kSize, MREMAP_MAYMOVE | MREMAP_FIXED, mmap(0, kSize, 0, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  if (way != 'f') return store(), unused;
  if (fork() == 0) usleep(rand() % 3000), store(), _exit(0);
  return wait(0), unused;
}
int main(int argc, char** argv) {
  way = *argv[1], set = semget(1, 3, IPC_CREAT | 0600), pages = shmat(shmget(1, kSize, IPC_CREAT | 0600), 0, 0);
  int wrong = 0;
  for (lap = 1; lap <= kRounds; ++lap) {
    if (way == 'c') {
      step(0, -1);
      for (int page = 0; page < kPages; ++page) wrong += pages[page][0] != lap || (page % kStride == lap % kStride && pages[page][1] != lap);
      step(1, 1);
      continue;
    }
    for (int pass = 0; pass < 2; ++pass)  // the second keeps the node from saving behind the first
      for (int page = 0; page < kPages; ++page) pages[page][0] = lap;
    pthread_t racer;
    pthread_create(&racer, 0, race, 0);
    step(2, 1);
    pthread_join(racer, 0);
    step(0, 1), step(1, -1);
  }
  printf("%d\n", wrong);
}"""


@pytest.mark.parametrize("way", ["thread", "fork", "move"])
def test_no_store_is_lost_beside_a_large_save(cluster, tmp_path, way):
    racer = tmp_path / "racer"
    run_checked(["cc", "-O1", "-pthread", "-x", "c", "-o", racer, "-"], input=RACER)
    with cluster.start(1, [racer, "check"], stdout=subprocess.PIPE) as checker:
        try:
            cluster.run(0, [racer, way], timeout=200)
            assert checker.communicate(timeout=60)[0] == "0\n"
        finally:
            checker.kill()
