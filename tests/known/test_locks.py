"""Open bugs in locks and handlers. Each test states what should hold, and is expected to fail."""

import fcntl
import select
import time

from localcluster import LocalCluster
from stage import LONG_LEASE, PROGRAMS, PYTHON, heavy
from support import PIPES, comes_true, configured, program_of, read_line
from test_hidden import FOLDER
from test_known_issues import known

LOCKER = """
import ctypes, os, signal
libc = ctypes.CDLL(None)
libc.shmat(libc.shmget(1, 0, 0), None, 0)
libc.flock(os.open("/dev/shm/first", os.O_CREAT), 2)
libc.mount(b"new", b"/mnt", b"tmpfs", 0, None)
second = os.open("/mnt/second", os.O_CREAT)
print(signal.signal(signal.SIGALRM, print), flush=True)
input()
signal.alarm(1)
libc.flock(second, 2)
"""


@heavy
@known("flock-misses-alarm", is_race=True)
def test_an_alarm_ends_a_file_lock_after_the_warning_too(tmp_path):
    with configured(tmp_path, 3, LONG_LEASE) as cluster:
        cluster.run(0, ["perl", "-e", "shmget(1, 1, 01600)"])
        runner = cluster.start(1, ["unshare", "--mount", *PYTHON, LOCKER], **PIPES)
        read_line(runner.stdout)
        held = open(f"/proc/{program_of(runner)}/root/mnt/second")
        fcntl.flock(held, fcntl.LOCK_EX)
        cluster.drill("pause", 1)
        print(file=runner.stdin, flush=True)
        time.sleep(2)
        cluster.drill("resume", 1)
        assert comes_true(lambda: runner.poll() == 0, 2)


@known("robust-mutex-stays-held")
def test_an_unknown_build_of_glibc_with_robust_mutexes_gets_no_segment():
    """Its mutex would stay held after its owner's death, so it should be refused as a known build is."""
    with LocalCluster(1) as cluster:
        assert cluster.run(0, [FOLDER / "other-libc-O2", "thread", "robust", "attach"], check=False).returncode != 0


@known("handler-runs-inside-call", is_race=True)
def test_a_handler_that_a_raw_call_sets_during_a_first_call_runs_after_it(tmp_path):
    with configured(tmp_path, 3, LONG_LEASE) as cluster:
        runner = cluster.start(1, [PROGRAMS / "raw-handler"], **PIPES)
        read_line(runner.stdout)
        cluster.drill("pause", 1)
        print(file=runner.stdin, flush=True)
        ran_inside = comes_true(lambda: select.select([runner.stdout], [], [], 0)[0], 2)
        cluster.drill("resume", 1)
        assert not ran_inside


@heavy
@known("third-node-starves", is_race=True)
def test_every_node_gets_a_turn_at_a_busy_spin_lock():
    with LocalCluster(3) as cluster:
        takers = [cluster.start(node, [PROGRAMS / "spin-taker"], **PIPES) for node in range(3)]
        turns = [int(taker.communicate(timeout=120)[0]) for taker in takers]
    assert all(turns), turns
