"""A cluster on which the pid-namespace ioctls and PIDFD_THREAD fail, as on Linux 6.8, and whose agents meet two of its bugs."""

import os
import sys
from pathlib import Path

import pytest
from localcluster import BIN, LocalCluster, eventually, run_checked
from test_schedulers import cancel, is_populated, job, start_worker  # noqa: F401 (a fixture)

BUILD = Path(BIN).parent
OLD_KERNEL = BUILD / "tests/clients/old_kernel"

THREADS = """
import ctypes, os, threading
libc = ctypes.CDLL(None)
libc.shmat.restype = ctypes.c_void_p
set = libc.semget(0, 1, 0o600)
words = (ctypes.c_int * 8192).from_address(libc.shmat(libc.shmget(0, 32768, 0o600), None, 0))

def work(index):
    words[index * 1024] = libc.semop(set, bytes([0, 0, 1, 0, 0, 0]), 1) + 1

for index in range(8):
    thread = threading.Thread(target=work, args=[index])
    thread.start()
    thread.join()
print(libc.semctl(set, 0, 12), sum(words), os.getpgid(os.getpid()) == os.getpgrp())
"""

# A second thread rewrites 4,096 saved pages, and prints how often it slept.
SWEEP = r"""#include <pthread.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/shm.h>
enum { kSize = 4096 << 12 };
int id;
void* sweep(void* unused) {
  volatile char* data = shmat(id, 0, 0);
  struct rusage before, after;
  getrusage(RUSAGE_THREAD, &before);
  for (long at = 0; at < kSize; at += 4096) data[at] = 1;
  getrusage(RUSAGE_THREAD, &after);
  printf("%ld\n", after.ru_nvcsw - before.ru_nvcsw);
  shmdt((void*)data);
  return 0;
}
int main(void) {
  id = shmget(IPC_PRIVATE, kSize, 0600);
  sweep(0);
  pthread_t second;
  return pthread_create(&second, 0, sweep, 0) || pthread_join(second, 0);
}"""


class OldCluster(LocalCluster):
    def command(self, node, program):
        return [str(OLD_KERNEL), *super().command(node, program)]

    def keyspan(self, subcommand, *arguments, **options):
        bugs = os.environ | {"LD_PRELOAD": str(OLD_KERNEL.with_name("libold_kernel_bugs.so"))}
        return run_checked([OLD_KERNEL, BIN / "keyspan", subcommand, "--dir", self.directory, *arguments], env=bugs, **options)


@pytest.fixture(scope="module")
def cluster():
    with OldCluster(2) as made:
        yield made


def test_threads_are_identified(cluster):
    assert cluster.run(1, [sys.executable, "-c", THREADS]).stdout == "8 8 True\n"


def test_a_static_program_is_served(cluster):
    assert cluster.run(0, [BUILD / "tests/clients/watcher-static", "shmat", 3]).stdout == "0\n"


def test_a_later_thread_gets_proofs(cluster, tmp_path):
    run_checked(["gcc", "-O2", "-D_GNU_SOURCE", "-x", "c", "-", "-o", tmp_path / "sweep"], input=SWEEP)
    assert int(cluster.run(0, [tmp_path / "sweep"]).stdout.split()[1]) < 4096 // 4


def test_a_cancelled_jobs_worker_ends_though_the_first_kill_misses_it(cluster, job, key):
    with start_worker(cluster, job, key, "leaves"):
        cancel(job)
        eventually(lambda: not is_populated(job), 20)
