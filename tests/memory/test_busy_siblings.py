"""A thread gets its pages while another keeps its address space locked."""

import pytest
from localcluster import LocalCluster, run_checked

TURNS = r"""#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <time.h>
#include <unistd.h>
enum { kHeap = 256 << 20, kMostCalls = 150 };
char* heap;
volatile long calls, first_call;
volatile time_t waits_since;
void* protect(void* unused) {
  for (;;) {
    mprotect(heap, kHeap, ++calls % 2 ? PROT_READ : PROT_READ | PROT_WRITE);
    const time_t now = time(0), since = waits_since;
    if (since && now - since > 1 && calls - first_call > kMostCalls) _exit(1);
  }
}
int main(int argc, char** argv) {
  const int me = atoi(argv[1]), turns = semget(1, 2, IPC_CREAT | 0600);
  volatile long* counter = shmat(shmget(1, 4096, IPC_CREAT | 0600), 0, 0);
  if (me) {
    heap = mmap(0, kHeap, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise(heap, kHeap, MADV_NOHUGEPAGE), memset(heap, 1, kHeap);
  }
  for (int turn = 0; turn < 20; ++turn) {
    if (me && turn == 2) pthread_create(&(pthread_t){0}, 0, protect, 0);
    if (me || turn) semop(turns, &(struct sembuf){me, -1}, 1);
    first_call = calls, waits_since = time(0);
    if (me && *argv[2] == 'a') counter = shmat(shmget(1, 0, 0), 0, 0);
    if (++*counter != 2 * turn + me + 1) return 2;
    waits_since = 0;
    usleep(10000);
    semop(turns, &(struct sembuf){1 - me, 1}, 1);
  }
}"""


STARVES = pytest.mark.xfail(strict=False, raises=AssertionError, reason="known issue: sibling-mprotect-starves-thread")


@pytest.mark.parametrize("step", ["store", pytest.param("attach", marks=STARVES)])
def test_a_thread_gets_its_pages_while_another_keeps_calling_mprotect(tmp_path, step):
    run_checked(["gcc", "-O2", "-x", "c", "-", "-o", tmp_path / "turns"], input=TURNS)
    with LocalCluster(2) as cluster:
        cluster.start(0, [tmp_path / "turns", 0])
        assert cluster.run(1, [tmp_path / "turns", 1, step], check=False, timeout=300).returncode == 0
