"""What one kernel cannot judge: ftok on shared file systems, refusals, and which calls stop a traced program."""

import errno
import os
import shlex
import subprocess
from pathlib import Path

import pytest
from localcluster import BIN, LocalCluster

DYNAMIC, STATIC = (BIN.parent / "tests/clients" / name for name in ["escapee", "escapee-static"])
SERVER = Path(__file__).resolve().with_name("shared_file.py")
both_ways = pytest.mark.parametrize("program", [DYNAMIC, STATIC], ids=["dynamic", "static"])


@pytest.fixture
def fresh():
    """A cluster that has seen no file."""
    if not os.path.exists("/dev/fuse"):
        pytest.skip("this machine has no FUSE")
    with LocalCluster(nodes=3) as cluster:
        yield cluster


def shared_ftok(cluster, node, program, folder, source, changed):
    """Each run has its own mounts, as if on its own machine."""
    mount = shlex.join(["/usr/bin/python3", str(SERVER), folder, source, str(changed)])
    script = (
        f"mount -t tmpfs none /mnt; mkdir '{folder}'; coproc {mount}; trap 'kill $!' EXIT; read -u $COPROC;"
        f"{program} ftok '{folder}/key'"
    )
    return cluster.run(node, ["bash", "-ec", script])


@both_ways
@pytest.mark.parametrize(
    "views, same",
    [
        ([("/mnt/a", "test", 1), ("/mnt/a", "test", 2)], True),
        ([("/mnt/a", "test", 1), ("/mnt/b", "test", 1)], True),
        ([("/mnt/a", "head:/home", 1), ("/mnt/b", "head:/home", 2)], True),
        ([("/mnt/a b", "head:/home/", 1), ("/mnt/b", "head-ib:/home", 2)], True),
        ([("/mnt/a", "head:/home", 1), ("/mnt/b", "store:/scratch", 2)], False),
    ],
    ids=["one path", "one time", "one source", "one folder of the server", "two file systems"],
)
def test_ftok_on_shared_file_systems(fresh, program, views, same):
    first = int(shared_ftok(fresh, 0, DYNAMIC, *views[0]).stdout)
    second = int(shared_ftok(fresh, 1, program, *views[1]).stdout)
    assert first & 0xFF00FFFF == ord("k") << 24 | 7 and second > 0 and (first == second) == same


@both_ways
def test_ftok_is_refused_when_it_cannot_tell(fresh, program):
    shared_ftok(fresh, 0, program, "/mnt/a", "test", 1)
    done = shared_ftok(fresh, 1, program, "/mnt/b", "test", 2)
    assert done.stdout == "-1\n" and "ftok cannot tell" in done.stderr


def test_musl_has_the_same_ftok(cluster, tmp_path):
    source = SERVER.with_name("raw_caller.c")
    subprocess.run(["musl-gcc", "-static", "-O2", "-DCALLS_ftok", source, "-o", tmp_path / "musl"], check=True)
    made = cluster.run(0, [tmp_path / "musl"], stdin=subprocess.DEVNULL).stdout
    assert made == "ready\n" + cluster.run(1, [DYNAMIC, "ftok", "/"]).stdout


@both_ways
def test_a_signal_for_every_process_is_refused(cluster, program):
    done = cluster.run(0, [program, "everyone"])
    assert int(done.stdout) == errno.EPERM and "kill(-1)" in done.stderr


@pytest.mark.parametrize("order, results", [("rs", "0 95"), ("sr", "0 95"), ("rr", "0 0"), ("ss", "0 0")])
def test_a_static_program_has_robust_mutexes_or_segments(cluster, order, results):
    done = cluster.run(0, [STATIC, "robust", order])
    assert done.stdout.split() == results.split() and ("robust" in done.stderr) == (results != "0 0")


def test_other_calls_do_not_stop_a_static_program(cluster):
    assert int(cluster.run(0, [STATIC, "stops", 10000]).stdout) < 100


def test_a_static_program_is_not_interrupted_on_its_way_to_the_tracer(cluster):
    failures, signals = map(int, cluster.run(0, [STATIC, "routed", 3000]).stdout.split())
    assert failures == 0 and signals > 0


def test_a_static_program_has_shortcuts_while_it_has_one_thread(cluster):
    assert cluster.run(0, [STATIC, "shortcuts"]).stdout == "1 0 1 0 2000\n"
