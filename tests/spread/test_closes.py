"""A worker's last close of a pipe has been made before it can tell of that, even by a file that is not forwarded."""

import pytest
from jobs import build, master

CLOSER = """
    #include <fcntl.h>
    #include <stdio.h>
    #include <stdlib.h>
    #include <sys/stat.h>
    #include <sys/syscall.h>
    #include <sys/wait.h>
    #include <unistd.h>
    int gate[2];
    void leave_to_child(void) {
      pipe(gate);
      if (fork() == 0) close(gate[1]), _exit(read(gate[0], gate, 1));
      close(9), close(gate[1]);
    }
    int main(int count, char** words) {
      if (count == 1) { WAY; }
      mkdir("closed", 0777), pause();
    }
"""

WAYS = {
    "close": "close(9)",
    "syscall": "syscall(SYS_close, 9)",
    "fclose": 'fclose(fdopen(9, "w"))',
    "freopen": 'freopen("/dev/null", "w", fdopen(9, "w"))',
    "dup2": "dup2(0, 9)",
    "closefrom": "closefrom(9)",
    "exec": 'link("worker", "next"), fcntl(9, F_SETFD, FD_CLOEXEC), execl("./next", "next", "again", NULL)',
    "wait": "leave_to_child(), wait(0)",
    "waitid": "leave_to_child(), waitid(P_ALL, 0, &(siginfo_t){0}, WEXITED)",
    "pclose": 'FILE* child = popen("read line", "w"); close(9), pclose(child)',
}


def assert_closes_in_time(cluster):
    done = cluster.job(master("""
        for _ in range(3):
            out, into = os.pipe(); os.set_blocking(out, False)
            pid = os.fork() or (os.dup2(into, 9), os.execl("./worker", "worker")); os.close(into)
            while libc.rmdir(b"closed"): pass
            say(libc.read(out, bytes(1), 1)); os.kill(pid, SIGKILL); wait(pid); os.close(out)
    """))
    if done.stderr:
        pytest.fail(f"the job was not spread: {done.stderr}")
    assert done.stdout == "0\n" * 3


@pytest.mark.parametrize("link", ["-pie", "-static"])
@pytest.mark.parametrize("way", WAYS.values(), ids=WAYS)
def test_a_closed_output_is_at_its_end_once_a_file_says_so(delayed, folder, way, link):
    build(CLOSER.replace("WAY", way), link)
    assert_closes_in_time(delayed)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="known issue: spread-close-comes-late")
def test_so_is_that_of_a_child_that_has_ended_and_is_not_reaped(delayed, folder):
    way = "sigset_t all; sigfillset(&all), sigprocmask(SIG_BLOCK, &all, 0), leave_to_child(), sigwaitinfo(&all, 0)"
    build(CLOSER.replace("WAY", way))
    assert_closes_in_time(delayed)
