"""A cluster on which the pid-namespace ioctls and PIDFD_THREAD fail, as on Linux 6.8."""

import sys
from pathlib import Path

import pytest
from localcluster import BIN, LocalCluster, run_checked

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


class OldCluster(LocalCluster):
    def command(self, node, program):
        return [str(OLD_KERNEL), *super().command(node, program)]

    def keyspan(self, subcommand, *arguments, **options):
        return run_checked([OLD_KERNEL, BIN / "keyspan", subcommand, "--dir", self.directory, *arguments], **options)


@pytest.fixture(scope="module")
def cluster():
    with OldCluster(2) as made:
        yield made


def test_threads_are_identified(cluster):
    assert cluster.run(1, [sys.executable, "-c", THREADS]).stdout == "8 8 True\n"


def test_a_static_program_is_served(cluster):
    assert cluster.run(0, [BUILD / "tests/clients/watcher-static", "shmat", 3]).stdout == "0\n"
