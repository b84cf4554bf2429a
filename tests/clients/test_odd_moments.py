"""Forks, detaches and changes of rights at moments or in places that the shim could get wrong. Each also runs on the bare kernel."""

import pytest
from localcluster import BareKernel, run_checked

USER = r"""#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <link.h>
#include <linux/capability.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/fsuid.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>
#include <x86intrin.h>
#define CHECK(fact) ((fact) ? (void)0 : (fprintf(stderr, "not so: %s (%m)\n", #fact), _exit(1)))
const char* name;
volatile int is_child, forks, is_inside;
void reap(pid_t child) {
  int status;
  CHECK(waitpid(child, &status, 0) == child && status == 0);
}
// The child is a daemon's: it forks again, and makes a call of its own before it returns.
void fork_here(int signal, siginfo_t* info, void* context) {
  pid_t child = ++forks % 2 ? fork() : _Fork();
  if (child != 0) return reap(child);
  if (forks % 3 == 0 && (child = fork()) != 0) reap(child), _exit(0);
  if (forks % 5 == 0) CHECK(semget(IPC_PRIVATE, 0, 0) == -1);
  is_child = 1, ((ucontext_t*)context)->uc_mcontext.gregs[REG_EFL] &= ~0x100;
}
void a_handler_forks_at_each_instruction_of_a_call(void) {
  const int set = semget(IPC_PRIVATE, 1, 0600);
  CHECK(semctl(set, 0, SETVAL, 7) == 0 && semctl(set, 0, GETVAL) == 7);
  sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = fork_here, .sa_flags = SA_SIGINFO}, 0);
  __writeeflags(__readeflags() | 0x100);
  const int value = semctl(set, 0, GETVAL);
  __writeeflags(__readeflags() & ~0x100);
  CHECK(value == 7 && (is_child || forks > 10));
}
int stay(struct dl_phdr_info* object, size_t size, void* unused) { return is_inside = 1, pause(); }
void* hold_the_loader(void* unused) { return (void*)(long)dl_iterate_phdr(stay, 0); }
void a_child_opens_a_semaphore_though_a_thread_was_in_the_loader(void) {
  pthread_create(&(pthread_t){0}, 0, hold_the_loader, 0);
  while (!is_inside) usleep(1000);
  const pid_t child = fork();
  if (child != 0) return reap(child);
  alarm(20);
  CHECK(sem_open(name, O_CREAT, 0600, 1) != SEM_FAILED && sem_unlink(name) == 0);
}
void shmdt_leaves_a_named_semaphore_alone(void) {
  sem_t* semaphore = sem_open(name, O_CREAT, 0600, 1);
  void* page = (void*)((long)semaphore & -4096);
  CHECK(shmdt(page) == -1 && errno == EINVAL && syscall(SYS_shmdt, page) == -1);
  CHECK(sem_trywait(semaphore) == 0 && sem_close(semaphore) == 0 && sem_unlink(name) == 0);
  CHECK(shmdt(shmat(shmget(IPC_PRIVATE, 4096, 0600), page, 0)) == 0);
}
void keep_only(int capability) {
  struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3};
  struct __user_cap_data_struct sets[2];
  syscall(SYS_capget, &header, sets), sets[0].effective = 1U << capability, sets[1].effective = 0;
  CHECK(syscall(SYS_capset, &header, sets) == 0);
}
int opens(void) { return sem_open(name, 0) != SEM_FAILED; }
void a_named_semaphore_has_a_files_rights(void) {
  setfsuid(1234);
  CHECK(sem_open(name, O_CREAT, 0600, 1) != SEM_FAILED);
  setfsuid(1235);
  CHECK(!opens() && errno == EACCES && sem_unlink(name) == -1);
  setfsuid(0), prctl(PR_SET_KEEPCAPS, 1), setresuid(1236, 1234, 1236);
  CHECK(opens());
  setresuid(1236, 1236, 1236), keep_only(CAP_IPC_OWNER);
  CHECK(!opens());
  keep_only(CAP_DAC_OVERRIDE);
  CHECK(opens() && sem_unlink(name) == -1);
  keep_only(CAP_SYS_ADMIN);
  CHECK(sem_unlink(name) == -1 && errno == EACCES);
  keep_only(CAP_FOWNER);
  CHECK(!opens() && sem_unlink(name) == 0);
}
// recvmsg gives 0 if the answer and the hang-up both come just after the kernel has found the queue empty.
void a_first_call_hears_the_hang_up_before_the_answer(void) {
  const pid_t child = fork();
  if (child == 0) ptrace(PTRACE_TRACEME, 0, 0, 0), raise(SIGSTOP), _exit(semget(IPC_PRIVATE, 1, 0600) < 0);
  int status, is_new = 0, ends = 0;
  for (; waitpid(child, &status, 0) == child && WIFSTOPPED(status); ptrace(PTRACE_SYSCALL, child, 0, 0)) {
    struct user_regs_struct call;
    ptrace(PTRACE_GETREGS, child, 0, &call);
    is_new |= call.orig_rax == SYS_connect;
    if (!is_new || call.orig_rax != SYS_recvmsg) continue;
    ptrace(PTRACE_POKEDATA, child, &((struct msghdr*)call.rsi)->msg_controllen, 0);
    call.orig_rax = -1, call.rax = 0, is_new = 0, ++ends;
    ptrace(PTRACE_SETREGS, child, 0, &call);
  }
  CHECK(status == 0 && (ends > 0 || !getenv("LD_PRELOAD")));
}
int main(int argc, char** argv) { name = argv[1], CASE(), _exit(0); }"""


@pytest.mark.parametrize("case", ["a_handler_forks_at_each_instruction_of_a_call", "a_child_opens_a_semaphore_though_a_thread_was_in_the_loader",
                                  "shmdt_leaves_a_named_semaphore_alone", "a_named_semaphore_has_a_files_rights",
                                  "a_first_call_hears_the_hang_up_before_the_answer"])
def test_as_on_linux(cluster, tmp_path, key, case):
    run_checked(["gcc", f"-DCASE={case}", "-mno-red-zone", "-x", "c", "-", "-o", tmp_path / "user"], input=USER)
    with BareKernel() as kernel:
        for machines in (kernel, cluster):
            machines.run(0, ["timeout", 120, tmp_path / "user", f"/odd-{key}"])


def test_a_fresh_proc_shows_the_clusters_objects_and_limits(cluster):
    queue = cluster.run(1, ["ipcmk", "-Q"]).stdout.split()[-1]
    look = f"ipcs -q | grep -c ' {queue} '; cd /; cat /proc/sys/kernel/msgmax /proc/sys/kernel/sem /proc/sys/kernel/shmmax"
    fresh = cluster.run(0, ["unshare", "--mount-proc", "sh", "-c", look]).stdout
    assert fresh.startswith("1\n8192\n") and fresh == cluster.run(0, ["sh", "-c", look]).stdout
    assert cluster.run(0, ["unshare", "--mount-proc", "--ipc", "sh", "-c", look]).stdout.startswith("0\n")
