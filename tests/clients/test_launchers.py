"""What passes between a program and the process that started its `keyspan run`."""

import errno
import subprocess

import pytest
from localcluster import BIN

DEPENDANT = BIN.parent / "tests/clients/dependant"
PIPES = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def first_and_last_words_of_orphan(command):
    with subprocess.Popen(["sh", "-c", '"$@"; true', "sh", *command], **PIPES) as launcher:
        first = launcher.stdout.readline()
        launcher.kill()
        launcher.wait()
        launcher.stdin.close()
        return first, launcher.stdout.read()


@pytest.mark.parametrize("linking", ["", "-static"])
def test_a_program_sees_that_its_launcher_has_ended(cluster, linking):
    seen = first_and_last_words_of_orphan(cluster.command(0, [f"{DEPENDANT}{linking}"]))
    assert seen == ("4194304 0\n", f"1 {errno.ESRCH}\n")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: own-death-signal-never-comes")
def test_a_program_gets_the_signal_that_it_asked_for_at_its_launchers_end(cluster):
    assert first_and_last_words_of_orphan(cluster.command(0, [DEPENDANT, "asks"])) == ("4194304 0\n", "")
