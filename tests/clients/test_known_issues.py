"""Silent differences from one machine. Each test states what Linux does, and is expected to fail."""

import os
import signal
import subprocess

import pytest
from localcluster import BIN, eventually, run_checked
from support import comes_true, program_of, state

CLIENTS = BIN.parent / "tests/clients"


def known(name, is_race=False):
    return pytest.mark.xfail(strict=not is_race, raises=AssertionError, reason=f"known issue: {name}")


@known("first-inline-call-eintr", is_race=True)
def test_a_first_inline_call_that_cannot_sleep_gives_no_eintr(cluster):
    for _ in range(20):
        assert "Interrupted" not in cluster.run(0, [CLIENTS / "sleeper", "first"], check=False).stdout


@known("state-s-in-a-call", is_race=True)
def test_a_reader_outside_sees_no_state_s_during_calls_that_cannot_sleep(cluster):
    script = '$| = 1; $set = semget 0, 1, 0600; print "\\n"; 1 while semctl $set, 0, 12, 0'  # GETVAL
    with cluster.start(0, ["perl", "-e", script], stdout=subprocess.PIPE) as caller:
        caller.stdout.readline()
        pid = program_of(caller)
        slept = comes_true(lambda: any(state(pid) == "S" for _ in range(1000)), 10)
        os.kill(pid, signal.SIGKILL)
    assert not slept


@known("wide-read-of-proc-crashes")
def test_a_library_can_read_the_programs_status_stream_as_wide_characters(cluster, tmp_path):
    library = "#include <wchar.h>\nint first(void* file) { wchar_t line[9]; return fgetws(line, 9, file) ? line[0] : 0; }"
    program = "#include <stdio.h>\nint first(void*); int main(void) { return first(fopen(\"/proc/self/status\", \"r\")); }"
    run_checked(["gcc", "-shared", "-fPIC", "-x", "c", "-", "-o", tmp_path / "library.so"], input=library)
    run_checked(["gcc", "-x", "c", "-", "-x", "none", tmp_path / "library.so", "-o", tmp_path / "user"], input=program)
    assert cluster.run(0, [tmp_path / "user"], check=False).returncode == ord("N")


@known("attach-steals-mains-signal", is_race=True)
def test_an_attach_takes_no_signal_that_is_due_in_the_first_thread(cluster):
    assert cluster.run(0, [CLIENTS / "sleeper", "attach"], check=False).stdout == ""


@known("static-file-lock-eintr", is_race=True)
def test_a_static_programs_lock_on_a_free_file_gives_no_eintr(cluster, tmp_path):
    source = """#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <sys/file.h>
#include <sys/sem.h>
#include <unistd.h>
void handle(int number) {}
int main(void) {
  int file = fileno(tmpfile());
  semctl(semget(IPC_PRIVATE, 1, 0600), 0, IPC_RMID);
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle}, NULL);
  for (int turn = 0; turn < 2000; ++turn) {
    ualarm(1 + turn % 200, 0);
    if (flock(file, LOCK_EX) != 0) return errno;
  }
}"""
    run_checked(["gcc", "-static", "-x", "c", "-", "-o", tmp_path / "locker"], input=source)
    run_checked([tmp_path / "locker"])
    assert cluster.run(0, [tmp_path / "locker"], check=False).returncode == 0
