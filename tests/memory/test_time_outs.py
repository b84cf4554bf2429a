"""A timed lock whose deadline passes while another node keeps its page. The waiter's node cannot tell these cases apart."""

import errno
import subprocess
import sys
import time

import pytest
from localcluster import eventually
from puppet import KEY, Puppet

FREE, HELD = 0, 2
WAITER = f"""import ctypes, os, re, struct, sys, threading, time
libc = ctypes.CDLL(None)
libc.shmat.restype = ctypes.c_size_t
mutex = libc.shmat(libc.shmget({KEY}, 0, 0), None, 0)
ctypes.memmove(mutex, struct.pack("i12xi", {HELD}, 128), 20)  # process-shared
deadline = int(time.time()) + 1 + int(sys.argv[1])
def report_sleep():
    while time.time() < deadline and not re.match("202 0x[0-9a-f]*000 0x109 ", open("/proc/self/syscall").read()):
        time.sleep(0.01)
    print(deadline, flush=True)
reporter = threading.Thread(target=report_sleep)
reporter.start()
result = libc.pthread_mutex_timedlock(ctypes.c_size_t(mutex), struct.pack("ll", deadline, 0))
reporter.join()
os._exit(result)"""


def wait_past_a_store(cluster, holder, value):
    """Returns the waiter at its deadline. The holder has stored the value in time, and keeps the page."""
    for doublings in range(7):
        waiter = cluster.start(0, [sys.executable, "-c", WAITER, 2**doublings], stdout=subprocess.PIPE)
        deadline = int(waiter.stdout.readline())
        assert [holder.ask("lend", 0), holder.ask("store", 0, value)] == [1, value]
        if time.time() < deadline:
            eventually(lambda: time.time() > deadline + 0.1, patience=2**doublings + 60)
            return waiter
        holder.ask("take-back", 0)
        waiter.wait()
    raise TimeoutError("no store came before its deadline")


def test_a_lock_that_was_freed_in_time_is_taken(cluster):
    holder = Puppet(cluster, 1)
    waiter = wait_past_a_store(cluster, holder, FREE)
    holder.ask("take-back", 0)
    assert waiter.wait(timeout=60) == 0


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="known issue: time-out-needs-its-page")
def test_a_lock_that_is_still_held_times_out(cluster):
    holder = Puppet(cluster, 1)
    assert wait_past_a_store(cluster, holder, HELD).wait(timeout=1) == errno.ETIMEDOUT
