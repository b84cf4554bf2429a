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


@pytest.mark.xfail(raises=AssertionError, reason="known issue: sandboxed-bad-pointer-crashes")
def test_so_does_unlink_under_a_programs_own_filter(cluster):
    script = """import ctypes, struct
libc, allow = ctypes.CDLL(None), ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0x7fff0000))
libc.prctl(22, 2, struct.pack("HP", 1, ctypes.addressof(allow)), 0, 0)
print(libc.unlink(ctypes.c_long(-1)))"""
    assert cluster.run(0, ["/usr/bin/python3", "-c", script], check=False).stdout == "-1\n"


@pytest.mark.parametrize("linking", ["-pie", "-static"])
def test_a_program_whose_filter_allows_little_else_can_unlink_in_shared_memory(cluster, key, tmp_path, linking):
    source = """#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
#define ALLOW(name) BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_##name, 0, 1), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)
int main(int count, char** words) {
  struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_ABS, 0), ALLOW(unlink), ALLOW(exit_group), BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS)};
  _exit(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){6, rules}) != 0 || unlink(words[1]) != 0);
}"""
    run_checked(["gcc", linking, "-x", "c", "-", "-o", tmp_path / "user"], input=source)
    cluster.run(0, ["sh", "-c", 'touch $1 && exec $0 $1', tmp_path / "user", f"/dev/shm/test-{key}"])


def test_a_second_thread_can_exec_under_a_filter_that_forbids_sockets(cluster, tmp_path):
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
  return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, rules}) || pthread_create(&thread, 0, run, "/bin/true") || pause();
}"""
    run_checked(["gcc", "-x", "c", "-", "-o", tmp_path / "user"], input=source)
    cluster.run(0, [tmp_path / "user"])
