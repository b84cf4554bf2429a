"""A 32-bit utility runs, but never reaches the machine's own System V objects."""

import errno
import signal

import pytest
from localcluster import run_checked
from support import HELPERS

SUBJECT = HELPERS / "subject32"
GETPID, KILL, IO_URING_SETUP = 20, 37, 425
SYSTEM_V = [117, *range(393, 403), 420]


@pytest.fixture(scope="module", autouse=True)
def needs_32_bits():
    try:
        run_checked([SUBJECT, "call", GETPID])
    except OSError:
        pytest.skip("this kernel runs no 32-bit programs")


def test_a_utility_runs_in_a_script(cluster):
    done = cluster.run(0, ["sh", "-ec", f"{SUBJECT} call {GETPID}; {SUBJECT} call {KILL} $$; {SUBJECT} call {KILL}; echo on"])
    assert (done.stdout, done.stderr) == ("on\n", "")


def test_what_it_starts_is_on_the_cluster(cluster, key):
    cluster.run(0, [SUBJECT, "exec", "/usr/bin/perl", "-e", f"msgget({key}, 01600) // die"])
    cluster.run(1, ["ipcrm", "-Q", key])


@pytest.mark.parametrize("call", SYSTEM_V)
def test_a_system_v_call_kills_it_with_a_message(cluster, call):
    done = cluster.run(0, [SUBJECT, "call", call], check=False)
    assert done.returncode == -signal.SIGKILL and "32-bit" in done.stderr and "System V" in done.stderr


def test_it_is_told_that_its_signals_stay_on_the_node(cluster):
    elsewhere = cluster.run(1, ["sh", "-c", "echo $$"]).stdout.strip()
    done = cluster.run(0, [SUBJECT, "call", KILL, elsewhere], check=False)
    assert done.returncode == errno.ESRCH and "only this node's" in done.stderr


def test_it_gets_no_ring(cluster):
    assert cluster.run(0, [SUBJECT, "call", IO_URING_SETUP], check=False).returncode == errno.ENOSYS
