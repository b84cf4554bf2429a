"""A program that asks its own kernel about a live process of another node is told so."""

import errno
import subprocess

import pytest
from localcluster import BIN

DYNAMIC, STATIC = (BIN.parent / "tests/clients" / name for name in ["seeker", "seeker-static"])
STATS = ["stat", "lstat", "fstatat", "statx", "syscall"]
OPENS = ["open", "open64", "openat", "__open_2", "__openat_2", "fopen", "opendir"]
LINKS = ["readlink", "readlinkat", "__readlink_chk", "__readlinkat_chk"]
PATHS = STATS + OPENS + LINKS + ["access", "eaccess", "faccessat"]
SCHEDULER = ["getpriority", "sched_getscheduler", "sched_getparam"]
WAYS = [(DYNAMIC, way) for way in PATHS + SCHEDULER] + [(STATIC, way) for way in STATS]
every_way = pytest.mark.parametrize("program, way", WAYS, ids=[f"{p.name}-{way}" for p, way in WAYS])


@pytest.fixture(scope="module")
def holder(cluster):
    """The pid of a process that lives on node 1."""
    command = cluster.command(1, ["sh", "-c", "echo $$; exec cat"])
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        yield process.stdout.readline().strip()


@pytest.fixture(scope="module")
def dead(cluster):
    return cluster.run(1, ["sh", "-c", "echo $$"]).stdout.strip()


def missing(way):
    return f"{errno.ESRCH if way in SCHEDULER else errno.ENOENT}\n" * 2


def assert_told(done, pid, times=1):
    lines = done.stderr.splitlines()
    assert len(lines) == times, done.stderr
    for line in lines:
        assert "another node" in line and "kill(pid, 0)" in line and line.endswith(f" {pid}")


@every_way
def test_one_message_and_the_same_errno(cluster, holder, program, way):
    done = cluster.run(0, [program, way, holder])
    assert done.stdout == missing(way)
    assert_told(done, holder)


@every_way
def test_no_message_for_a_right_answer(cluster, holder, dead, program, way):
    for node, pid, output in [(1, holder, "0\n0\n"), (0, dead, missing(way)), (1, dead, missing(way))]:
        done = cluster.run(node, [program, way, pid])
        assert (done.stdout, done.stderr) == (output, "")


@pytest.mark.parametrize("name", ["0{}", "{}x", "{}00000000000000", "-{}", "self/{}"])
def test_no_message_for_a_name_that_linux_lacks_too(cluster, holder, name):
    done = cluster.run(0, [DYNAMIC, "stat", name.format(holder)])
    assert (done.stdout, done.stderr) == (missing("stat"), "")


@pytest.mark.parametrize("shell", ["dash", "bash"])
def test_a_shell_and_its_child_are_each_told(cluster, holder, shell):
    check = f"[ -d /proc/{holder} ]"
    assert_told(cluster.run(0, [shell, "-c", f"{check}; {check}; ({check}); kill -0 {holder}"]), holder, times=2)


def test_python_is_told_about_another_users_process(cluster, holder):
    script = f"import os; os.setuid(65534); print(os.path.exists('/proc/{holder}/status'))"
    done = cluster.run(0, ["python3", "-c", script])
    assert done.stdout == "False\n"
    assert_told(done, holder)


def test_open_is_still_a_cancellation_point(cluster):
    assert cluster.run(0, [DYNAMIC, "cancel", "/dev/null"], check=False).returncode == 0


def test_open_keeps_its_mode(cluster, tmp_path):
    script = f"import os; os.umask(0); os.open('{tmp_path}/made', os.O_CREAT, 0o641)"
    cluster.run(0, ["python3", "-c", script])
    assert (tmp_path / "made").stat().st_mode & 0o7777 == 0o641
