"""An argument that the kernel would refuse with EFAULT does not crash the shim."""

import errno

import pytest
from localcluster import BIN, run_checked


@pytest.mark.parametrize("name", ["misaddresser", "misaddresser-static"])
def test_each_call_fails_as_on_linux(cluster, name):
    program = BIN.parent / "tests/clients" / name
    expected = run_checked([program]).stdout
    assert expected.startswith(f"unlink(bad): {errno.EFAULT}\n")
    assert cluster.run(0, [program]).stdout == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: sandboxed-bad-pointer-crashes")
def test_so_does_unlink_under_a_programs_own_filter(cluster):
    script = """import ctypes, struct
libc, allow = ctypes.CDLL(None), ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0x7fff0000))
libc.prctl(22, 2, struct.pack("HP", 1, ctypes.addressof(allow)), 0, 0)
print(libc.unlink(ctypes.c_long(-1)))"""
    assert cluster.run(0, ["/usr/bin/python3", "-c", script], check=False).stdout == "-1\n"


def status_in_a_tight_sandbox(cluster, tmp_path, linking, allowed, call, path):
    """Of a program that makes `call` on a new file, when its filter allows little else."""
    source = """#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
#define ALLOW(name) BPF_JUMP(BPF_JMP | BPF_JEQ, name, 0, 1), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)
int main(int count, char** words) {
  const char* path = words[1];
  struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_ABS, 0), ALLOW(ALLOWED), ALLOW(SYS_exit_group), BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS)};
  _exit(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){6, rules}) != 0 || !(CALL));
}"""
    run_checked(["gcc", linking, f"-DALLOWED=SYS_{allowed}", f"-DCALL={call}", "-x", "c", "-", "-o", tmp_path / "user"], input=source)
    return cluster.run(0, ["sh", "-c", 'touch $1 && exec $0 $1', tmp_path / "user", path], check=False).returncode


KILLED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: sandbox-forbids-shims-calls")


@pytest.mark.parametrize("linking, prefix", [("-pie", ""), ("-static", ""), ("-static", "sem."), pytest.param("-pie", "sem.", marks=KILLED)])
def test_a_program_whose_filter_allows_little_else_can_unlink_in_shared_memory(cluster, key, tmp_path, linking, prefix):
    assert status_in_a_tight_sandbox(cluster, tmp_path, linking, "unlink", "unlink(path) == 0", f"/dev/shm/{prefix}test-{key}") == 0


@pytest.mark.parametrize("allowed, call", [
    ("execve", "execl(path, path, NULL) < 0"),
    pytest.param("newfstatat", "stat(path, &(struct stat){0}) == 0", marks=KILLED),
], ids=["exec", "stat"])
def test_so_can_a_static_one_make_other_calls(cluster, tmp_path, allowed, call):
    assert status_in_a_tight_sandbox(cluster, tmp_path, "-static", allowed, call, tmp_path / "file") == 0


@pytest.mark.parametrize("linking", ["-pie", "-static"])
@pytest.mark.parametrize("first", ["0", "getpgrp() < 0"], ids=["fresh", "visited"])
def test_a_second_thread_can_exec_under_a_filter_that_forbids_sockets(cluster, tmp_path, linking, first):
    source = """#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
void* run(void* path) { _exit(execl(path, path, (char*)0)); }
int main(int count, char** words) {
  struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_socket, 0, 1),
                                BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  pthread_t thread;
  return FIRST || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, rules}) || pthread_create(&thread, 0, run, "/bin/true") || pause();
}"""
    run_checked(["gcc", linking, f"-DFIRST={first}", "-x", "c", "-", "-o", tmp_path / "user"], input=source)
    cluster.run(0, [tmp_path / "user"])


def test_a_filter_may_allow_handlers_for_one_signal_alone(cluster, tmp_path):
    source = """#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(void) {
  struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_rt_sigaction, 0, 3),
                                BPF_STMT(BPF_LD | BPF_ABS, 16), BPF_JUMP(BPF_JMP | BPF_JEQ, SIGALRM, 1, 0),
                                BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){6, rules}) || sigaction(SIGALRM, &(struct sigaction){.sa_handler = _exit}, 0);
}"""
    run_checked(["gcc", "-x", "c", "-", "-o", tmp_path / "user"], input=source)
    cluster.run(0, [tmp_path / "user"])
