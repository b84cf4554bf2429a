"""A node crashes while one process uses a strict segment and two lazy ones."""

import subprocess

from exposure_test import lost_pages
from loss_test import python
from recording import is_whole, status_from, wait_for

STRICT, LAZY, DETACHED = 8, 9, 10
GRID, STEPS = 64, 30

ATTACH = "def segment(key): return libc.shmat(libc.shmget(key, 1 << 20, 0o1600), None, 0)\n"

# Each step is under a SEM_UNDO lock. It then detaches one lazy segment, and writes the others again.
# A detach is a release too, so the strict segment's last writes come after it.
WRITER = f"""{ATTACH}
strict, lazy, kept = segment({STRICT}), segment({LAZY}), segment({DETACHED})
lock = libc.semget(0, 1, 0o600)
def change(amount): assert libc.semop(lock, (ctypes.c_short * 3)(0, amount, 0x1000), 1) == 0
change(1)
for step in range(1, {STEPS} + 1):
    change(-1)
    for page in range({GRID}):
        strict[page * 512] = lazy[page * 512] = step
    kept[step * 512] = step
    change(1)
assert libc.shmdt(kept) == 0
for page in range({GRID}):
    strict[page * 512] = lazy[page * 512] = {STEPS} + 1
change(-1)
change(1)
print("written", flush=True)
libc.pause()
"""

READER = f"""{ATTACH}
strict, kept = segment({STRICT}), segment({DETACHED})
assert all(strict[page * 512] == {STEPS} + 1 for page in range({GRID}))
assert all(kept[step * 512] == step for step in range(1, {STEPS} + 1))
"""


def test_a_crash_loses_nothing_of_the_strict_segment(make_cluster):
    cluster = make_cluster(nodes=4)
    cluster.run(0, python(f"{ATTACH}segment({STRICT})"))
    writer = cluster.start(3, ["env", "KEYSPAN_SAVES=lazy", *python(WRITER)], stdout=subprocess.PIPE)
    assert writer.stdout.readline() == "written\n"
    cluster.drill("crash", 3)
    wait_for("the expulsion", lambda: is_whole(cluster, [0, 1, 2]))
    assert {run["key"] for run in status_from(cluster, 0)["pages"]["lost"]} == {LAZY}
    cluster.run(0, python(READER))
    assert set(range(GRID)) <= lost_pages(cluster)
