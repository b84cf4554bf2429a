"""How much a crash takes, without strict saves, from a writer that has updated runs of one length, releasing after each."""

import subprocess

import pytest
from conftest import NO_STRICT_SAVES
from exposure_test import READER, lost_pages
from loss_test import python
from recording import is_whole, wait_for

APART = 1024  # pages from run to run

# After its runs it keeps one page busy, and for a moment holds the pages that it expects to write next.
WRITER = f"""
length, runs = int(sys.argv[1]), int(sys.argv[2])
w = libc.shmat(libc.shmget(8, {8 * APART * 4096}, 0o1600), None, 0)
lock = libc.semget(0, 1, 0o600)
for first in range(0, runs * {APART}, {APART}):
    for page in range(first, first + length):
        w[page * 512] = page + 1
    assert libc.semop(lock, (ctypes.c_short * 3)(0, 1, 0), 1) == 0
w[runs * {APART} * 512] = 1
print("written", flush=True)
while True:
    w[runs * {APART} * 512] += 1
"""


@pytest.mark.parametrize("length, runs, most", [(24, 1, 1), (24, 4, 24), (400, 6, 400), (600, 4, 1)])
def test_a_habit_loses_one_run_at_most(make_cluster, length, runs, most):
    cluster = make_cluster(nodes=4, config=NO_STRICT_SAVES)
    writer = cluster.start(3, [*python(WRITER), length, runs], stdout=subprocess.PIPE)
    assert writer.stdout.readline() == "written\n"
    cluster.drill("crash", 3)
    wait_for("the expulsion", lambda: is_whole(cluster, [0, 1, 2]))
    lost = lost_pages(cluster)
    print(f"{len(lost)} pages lost")
    assert lost <= set(range(runs * APART, runs * APART + most))
    released = [run * APART + page for run in range(runs) for page in range(length)]
    values = cluster.run(0, python(READER), input="".join(f"{page}\n" for page in released)).stdout.split()
    assert list(map(int, values)) == [page + 1 for page in released]
