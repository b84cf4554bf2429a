"""Slurm's cgroup plugin ends a job by killing the members of its cgroup, and looks at no cgroup below."""

import contextlib
import os
import signal

import pytest
from localcluster import eventually
from support import PIPES, cgroup_of, read_line

# The worker leaves the session, and takes a lock with SEM_UNDO.
JOB = """
import os, signal, sys, sysv_ipc
if os.fork() == 0:
    os.setsid()
    lock = sysv_ipc.Semaphore(int(sys.argv[1]), sysv_ipc.IPC_CREX, initial_value=1)
    lock.undo = True
    lock.acquire()
    print("locked", flush=True)
    print(input(), flush=True)
elif sys.argv[2] == "stays":
    signal.pause()
"""


@pytest.fixture
def job(key):
    cgroup = cgroup_of(os.getpid()) / f"job-{key}"
    cgroup.mkdir()
    yield cgroup
    (cgroup / "cgroup.kill").write_text("1")
    eventually(lambda: not any(path.is_dir() for path in cgroup.iterdir()) and not is_populated(cgroup))
    cgroup.rmdir()


def is_populated(job):
    return "populated 1" in (job / "cgroup.events").read_text()


def start(cluster, job, program):
    return cluster.start(0, program, preexec_fn=lambda: (job / "cgroup.procs").write_text("0"), **PIPES)


def start_worker(cluster, job, key, parent, prefix=()):
    runner = start(cluster, job, [*prefix, "/usr/bin/python3", "-c", JOB, key, parent])
    assert read_line(runner.stdout) == "locked"
    if parent == "leaves":
        assert runner.wait(60) == 0
    return runner


def cancel(job):
    for number in [signal.SIGCONT, signal.SIGTERM, signal.SIGKILL]:
        for pid in (job / "cgroup.procs").read_text().split():
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid), number)


def value(cluster, key):
    return int(cluster.run(1, ["perl", "-e", f"print 0 + semctl(semget({key}, 0, 0), 0, 12, 0)"]).stdout)


@pytest.mark.parametrize("parent", ["stays", "leaves"])
def test_cancelling_ends_forked_workers_and_their_locks(cluster, job, key, parent):
    keys = [key, key ^ 1]
    with contextlib.ExitStack() as runners:
        for each in keys:
            runners.enter_context(start_worker(cluster, job, each, parent))
        assert [value(cluster, each) for each in keys] == [0, 0]
        cancel(job)
        eventually(lambda: not is_populated(job), 20)
        eventually(lambda: [value(cluster, each) for each in keys] == [1, 1])


@pytest.mark.parametrize("nested", [False, True])
def test_a_daemon_outlives_its_runner_and_a_killed_neighbour(cluster, job, key, nested):
    prefix = cluster.command(0, []) if nested else []
    with start_worker(cluster, job, key, "leaves", prefix) as daemon:
        with start(cluster, job, ["sh", "-c", "echo ready; exec cat"]) as neighbour:
            assert read_line(neighbour.stdout) == "ready"
            neighbour.kill()
        assert value(cluster, key) == 0
        os.write(daemon.stdin.fileno(), b"alive\n")
        assert read_line(daemon.stdout) == "alive"


def test_only_a_missing_space_lets_sallocs_command_into_the_default(cluster, key):
    inside = os.environ | {"SLURM_JOB_ID": str(key)}
    cluster.run(0, ["true"], env=inside)
    cluster.keyspan("space", "create", f"slurm:{key}", "--node", 0)
    assert "KEYSPAN_SPACE" in cluster.run(0, ["true"], env=inside, check=False).stderr
    too_long = os.environ | {"SLURM_JOB_ID": "9" * 300}  # stands for any other refusal
    assert cluster.run(0, ["true"], env=too_long, check=False).returncode == 125
