"""An open bug of named semaphores. The test states what should hold, and is expected to fail."""

import time

from stage import PYTHON, stage
from test_known_issues import known

NAMES = """
import ctypes, os, time
libc, names = ctypes.CDLL(None), [b"/again%d" % each for each in range(20)]
libc.sem_open.restype = ctypes.c_void_p
"""
REMAKE = """
for name in names:
    if not os.fork(): os._exit(libc.sem_unlink(name))
    if not os.fork():
        while not libc.sem_open(name, os.O_CREAT | os.O_EXCL, 0o600, 1): time.sleep(0.02)
        os._exit(0)
for _ in names * 2: os.wait()
exit(not all(os.path.lexists(b"/dev/shm/sem." + name[1:]) for name in names))
"""


@known("unlink-removes-successors-link", is_race=True)
def test_a_slow_unlink_leaves_the_file_of_its_names_next_semaphore(tmp_path):
    with stage(tmp_path) as world:
        cluster, python = world.machines, ["env", "KEYSPAN_LOCKS=cluster", *PYTHON]
        cluster.run(0, [*python, NAMES + "for name in names: libc.sem_open(name, os.O_CREAT, 0o600, 1)"])
        cluster.run(1, ["ls", "/dev/shm"])
        cluster.drill("pause", 3)
        job = cluster.start(0, [*python, NAMES + REMAKE])
        time.sleep(2)
        cluster.drill("resume", 3)
        assert job.wait(60) == 0
