"""A node goes round its own pids. When they run out it refuses forks, and so gives out no other node's."""

import ast
import errno
import platform
import re
import signal
import subprocess

import pytest
from localcluster import LocalCluster, eventually

PIPES = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
PIDS = 1000

# Evaluates each line of input.
CROWD = """import ctypes, os, struct, sys, threading, time
threading.stack_size(1 << 16)
threads = {}

def add_thread():
    leave = threading.Event()
    thread = threading.Thread(target=leave.wait, daemon=True)
    thread.start()
    threads[thread.native_id] = leave
    return thread.native_id

def fill(most):
    try:
        for _ in range(most):
            add_thread()
    except RuntimeError:
        pass
    return sorted(threads)

def end(ids):
    for id in ids:
        threads.pop(id).set()
        while os.path.exists(f"/proc/self/task/{id}"):
            time.sleep(0.001)

def take_pid():
    end([id := add_thread()])
    return id

def fork():
    try:
        child = os.fork() or os._exit(0)
    except OSError as error:
        return -error.errno
    return os.waitpid(child, 0)[0]

def occupy(pid):  # with a zombie, as chance might
    wanted = ctypes.c_int(pid)
    arguments = struct.pack("10Q", *[0] * 8, ctypes.addressof(wanted), 1)
    return ctypes.PyDLL(None).syscall(435, arguments, len(arguments)) or os._exit(0)

def call_in_a_new_thread():
    results = []
    thread = threading.Thread(target=lambda: results.append(ctypes.CDLL(None).msgget(0, 0o600)))
    thread.start()
    thread.join()
    return results[0]

for line in sys.stdin:
    print(eval(line), flush=True)"""

has_own_pid_max = tuple(map(int, re.findall(r"\d+", platform.release())[:2])) >= (6, 14)
needs_own_pid_max = pytest.mark.xfail(not has_own_pid_max, strict=True, raises=AssertionError, reason="known issue: kill-hits-other-node")


class FullNode:
    """Node 0, once one process has made all the threads that it can."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.process = cluster.start(0, ["/usr/bin/python3", "-c", CROWD], **PIPES)
        self.pid = self("os.getpid()")
        self.range = range(self.pid // PIDS * PIDS, self.pid // PIDS * PIDS + PIDS)
        self.threads = self(f"fill({PIDS + 20})")
        assert len(self.threads) > PIDS - 140 and set(self.threads) <= set(self.range)

    def __call__(self, expression):
        print(expression, file=self.process.stdin, flush=True)
        return ast.literal_eval(self.process.stdout.readline())


@pytest.fixture
def cluster(tmp_path):
    (tmp_path / "config.toml").write_text(f"pids_per_node = {PIDS}\n")
    with LocalCluster(3, ["--config", tmp_path / "config.toml"]) as made:
        yield made


@needs_own_pid_max
def test_a_fork_fails_rather_than_leave_the_range(cluster):
    node = FullNode(cluster)
    assert node("fork()") == -errno.EAGAIN
    node(f"end({node.threads[:20]})")
    assert node("fork()") in node.range
    assert set(node("[take_pid() for _ in range(400)]")) <= set(node.range)


@needs_own_pid_max
def test_a_full_node_can_be_signalled(cluster):
    node = FullNode(cluster)
    cluster.run(2, ["sh", "-c", f"kill {node.pid}"])
    assert node.process.wait(30) == -signal.SIGTERM


@needs_own_pid_max
def test_the_last_thread_of_a_full_node_can_call(cluster):
    node = FullNode(cluster)
    node(f"end({node.threads[:1]})")
    eventually(lambda: node("fork()") > 0)  # the kernel frees a thread's pid a moment after it has gone
    assert node("call_in_a_new_thread()") >= 0


@needs_own_pid_max
def test_pids_do_not_skip_past_an_upper_half_that_is_full(cluster):
    node = FullNode(cluster)
    node(f"end({[thread for thread in node.threads if thread < node.range[PIDS // 2]]})")
    node(f"[occupy(pid) for pid in {node.range[PIDS // 2 : -1]} if pid not in threads]")
    assert set(node(f"[take_pid() for _ in range({PIDS})]")) <= set(node.range)


def shortest_return(cluster, live, turns):
    """The fewest threads that were made between two with one id, beside `live` others."""
    lines = f"len(fill({live}))\n[take_pid() for _ in range({turns})]\n"
    made, ids = map(ast.literal_eval, cluster.run(0, ["/usr/bin/python3", "-c", CROWD], input=lines).stdout.splitlines())
    assert made == live
    last, shortest = {}, turns
    for turn, id in enumerate(ids):
        shortest = min(shortest, turn - last.get(id, -turns))
        last[id] = turn
    return shortest


def test_pids_go_round_beside_a_lower_half_that_is_full(cluster):
    live = PIDS // 2 + 50
    assert shortest_return(cluster, live, PIDS) > (PIDS - live) // 3


def distinct_pids(cluster, turns):
    script = f"""from ctypes import *
libc, thread, id = CDLL(None), c_void_p(), c_long()
for _ in range({turns}):
    assert libc.pthread_create(byref(thread), None, libc.gettid, None) == libc.pthread_join(thread, byref(id)) == 0
    print(id.value)"""
    return len(set(cluster.run(0, ["/usr/bin/python3", "-c", script], timeout=600).stdout.split()))


def test_most_of_a_large_range_goes_round(tmp_path):
    (tmp_path / "config.toml").write_text("pids_per_node = 14000\n")
    with LocalCluster(1, ["--config", tmp_path / "config.toml"]) as cluster:
        assert distinct_pids(cluster, 9000) == 9000


def test_no_pid_comes_back_before_linuxs_smallest_round():
    with LocalCluster(3) as cluster:
        assert distinct_pids(cluster, 32768) == 32768


def test_half_of_the_smallest_range_goes_round(tmp_path):
    (tmp_path / "config.toml").write_text(f"pids_per_node = {PIDS}\n")
    with LocalCluster(1, ["--config", tmp_path / "config.toml"]) as cluster:
        assert distinct_pids(cluster, 2 * PIDS) >= PIDS // 2 - 10  # a few are in use
