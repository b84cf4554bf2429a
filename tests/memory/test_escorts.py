"""A thread that keeps visiting a pinned page is served on its own core, and each of its additions counts once."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest
from localcluster import LocalCluster, eventually
from puppet import host_pid
from test_pinned import PROGRAM, await_remote_execs, finish, start

pytestmark = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 8, reason="escorts need eight cores")

ESCORT = "keyspand-escort"


def start_crowd(cluster):
    cluster.run(0, [PROGRAM, "set-up"])
    crowd = [start(cluster, node, "steady") for node in range(3)]
    await_remote_execs(cluster, 0, 50)
    return crowd


def field_of(thread, name):
    return Path(f"/proc/{thread}/status").read_text().split(f"{name}:\t")[1].split("\n")[0]


def await_tracer(visitor, name):
    """Returns the agent's pid, once a thread of that name is seen to hold the visitor."""

    def agent():
        tracer = field_of(visitor, "TracerPid")
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return field_of(tracer, "Name") == name and int(field_of(tracer, "Tgid"))

    return eventually(agent, pause=0)


def has_escorts(agent):
    for thread in Path(f"/proc/{agent}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if field_of(thread.name, "Name") == ESCORT:
                return True
    return False


def test_a_visitor_gets_an_escort_for_as_long_as_it_visits():
    with LocalCluster(3) as cluster:
        crowd = start_crowd(cluster)
        agent = await_tracer(host_pid(crowd[0], PROGRAM), ESCORT)
        await_remote_execs(cluster, 0, 200)
        finish(cluster, crowd)
        eventually(lambda: not has_escorts(agent))


def test_a_busy_process_on_its_core_does_not_starve_a_visitor():
    with LocalCluster(3) as cluster:
        crowd = start_crowd(cluster)
        visitor = host_pid(crowd[0], PROGRAM)
        core = {max(os.sched_getaffinity(0))}
        os.sched_setaffinity(visitor, core)
        await_tracer(visitor, ESCORT)
        with subprocess.Popen(["timeout", "300", "sh", "-c", "while :; do :; done"], preexec_fn=lambda: os.sched_setaffinity(0, core)) as hog:
            try:
                await_remote_execs(cluster, 0, 300)
                await_tracer(visitor, "keyspand")
            finally:
                hog.terminate()
        finish(cluster, crowd)


def test_with_few_threads_the_loop_serves_every_visit(tmp_path):
    (tmp_path / "config.toml").write_text("worker_threads = 3\n")
    with LocalCluster(3, ["--config", tmp_path / "config.toml"]) as cluster:
        crowd = start_crowd(cluster)
        agent = await_tracer(host_pid(crowd[0], PROGRAM), "keyspand")
        await_remote_execs(cluster, 0, 200)
        assert not has_escorts(agent)
        finish(cluster, crowd)
