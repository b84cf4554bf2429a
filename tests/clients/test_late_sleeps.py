"""A signal that comes while a call is on its way to the agent ends that call's sleep."""

import contextlib
import errno
import os
import signal
import subprocess
from pathlib import Path

import pytest
from localcluster import BIN, LocalCluster, eventually
from support import program_of

DYNAMIC, STATIC = (BIN.parent / "tests/clients" / name for name in ["latecomer", "latecomer-static"])
SANDBOXED = pytest.param(7, DYNAMIC, "sandboxed", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: alarm-lost-in-page-wait"))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    config = tmp_path_factory.mktemp("late") / "config.toml"
    config.write_text("lease_ms = 10000\n")
    with LocalCluster(3, ["--config", config]) as made:
        yield made


@contextlib.contextmanager
def stopped(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        eventually(lambda: ") T " in Path(f"/proc/{pid}/stat").read_text(), pause=0.001)
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def start(cluster, *words):
    runner = cluster.start(0, words, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    runner.stdout.readline()
    return runner, program_of(runner)


def signal_in(runner, pid, wait):
    runner.stdin.close()
    eventually(lambda: wait in Path(f"/proc/{pid}/wchan").read_text(), pause=0.001)
    os.kill(pid, signal.SIGUSR1)


@pytest.mark.parametrize("key, program, way", [(1, DYNAMIC, "ops"), (2, DYNAMIC, "limit"), (3, STATIC, "ops"), (5, DYNAMIC, "threads"), (6, DYNAMIC, "raw"), SANDBOXED])
def test_while_an_arguments_page_is_fetched(cluster, key, program, way):
    cluster.run(1, [program, "fill", key])
    runner, pid = start(cluster, program, way, key)
    cluster.drill("pause", 0)
    try:
        signal_in(runner, pid, "userfault")
    finally:
        cluster.drill("resume", 0)
    assert runner.wait(60) == errno.EINTR


def test_while_the_tracer_is_busy(cluster):
    runner, pid = start(cluster, STATIC, "own", 4)
    with stopped(int(Path(f"/proc/{pid}/status").read_text().split("TracerPid:")[1].split()[0])):
        signal_in(runner, pid, "seccomp")
    assert runner.wait(60) == errno.EINTR
