"""A futex wait on a segment goes through the shim, which the program must not notice."""

import subprocess
import time

import pytest
from localcluster import run_checked
from test_escapes import DYNAMIC

WAITERS = [DYNAMIC.with_name(name) for name in ("word-waiter", "word-waiter-static")]


@pytest.mark.parametrize("how", ["signals", "main-blocks"])
@pytest.mark.parametrize("program", WAITERS, ids=["dynamic", "static"])
def test_only_a_thread_that_runs_a_handler_gets_eintr(cluster, program, how):
    assert cluster.run(0, [program, how]).stdout == "0\n"


def test_a_waiting_thread_hears_of_its_childs_end(cluster):
    assert cluster.run(0, [WAITERS[1], "child"]).stdout == "0\n"


def test_other_waiters_leave_the_first_thread_its_alarms(cluster):
    assert cluster.run(0, [WAITERS[1], "alarms"]).stdout == "0\n"


def test_no_signal_is_held_back_for_a_first_thread_that_blocks_them_all(cluster):
    assert cluster.run(0, [WAITERS[1], "full-mask"], timeout=60).stdout == "0\n"


def test_nor_if_that_thread_computes(cluster, tmp_path):
    """A wait that holds a signal back pauses thousands of times. Unlike the delay, that count is the same on a slow machine."""
    source = """#include <errno.h>
#include <linux/futex.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
volatile int ticks, is_masked;
void count(int signal) { ++ticks; }
long sleeps(void) { struct rusage usage; getrusage(RUSAGE_THREAD, &usage); return usage.ru_nvcsw; }
void* work(void* word) {
  while (!is_masked) syscall(SYS_futex, word, FUTEX_WAIT, 0, &(struct timespec){0, 1000000});
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 50000}, {0, 50000}}, 0);
  for (int interrupted = 0; interrupted < 20;) {
    const long before = sleeps();
    interrupted += syscall(SYS_futex, word, FUTEX_WAIT, 0, &(struct timespec){600, 0}) != 0 && errno == EINTR;
    dprintf(1, "%ld ", sleeps() - before);
  }
  _exit(ticks < 20);
}
int main(void) {
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = count}, 0);
  pthread_create(&(pthread_t){0}, 0, work, shmat(shmget(IPC_PRIVATE, 1, 0600), 0, 0));
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &(long){-1}, 0, sizeof(long));
  for (;;) is_masked = 1;
}"""
    run_checked(["gcc", "-static", "-D_GNU_SOURCE", "-x", "c", "-", "-o", tmp_path / "user"], input=source)
    sleeps = [int(count) for count in cluster.run(0, [tmp_path / "user"]).stdout.split()]
    assert len(sleeps) >= 20 and max(sleeps) < 100


def missed_rounds(cluster, linking, kind):
    program = DYNAMIC.with_name("timed-waiter")
    arguments = [cluster.run(0, [program, "make"]).stdout.strip(), int(time.time() * 1000) + 500, kind]
    with cluster.start(1, [program, "free", *arguments], stdout=subprocess.PIPE) as freer:
        timed_out = cluster.run(2, [f"{program}{linking}", "wait", *arguments]).stdout.split()
        freed = freer.stdout.read().split()
    if freer.returncode != 0:
        raise subprocess.CalledProcessError(freer.returncode, freer.args)
    return set(timed_out) & set(freed)


@pytest.mark.parametrize(
    "linking, kind", [("", "lock"), ("-static", "lock"), ("-older", "lock"), ("", "rwlock"), ("", "condition"), ("-static", "condition")]
)
def test_no_wait_times_out_on_a_lock_that_another_node_freed_in_time(cluster, linking, kind):
    assert missed_rounds(cluster, linking, kind) == set()


@pytest.mark.parametrize("how, waiters, woken", [("silent", 3, 0), ("signal", 3, 1), ("late-signal", 1, 1), ("late-broadcast", 3, 3)])
def test_a_condition_ends_as_many_timed_waits_as_it_signalled(cluster, how, waiters, woken):
    assert cluster.run(0, [DYNAMIC.with_name("late-waker"), how, waiters]).stdout.split() == [str(woken)] * 3


@pytest.mark.parametrize("sandbox", [[], ["sandboxed"]], ids=["plain", "sandboxed"])
def test_a_static_programs_time_out_sees_a_signal_whose_wake_is_late(cluster, sandbox):
    assert cluster.run(0, [DYNAMIC.with_name("late-waker-static"), "late-signal", 1, *sandbox]).stdout.split() == ["1"] * 3


@pytest.mark.parametrize("jail", ["chroot", "filter"])
def test_a_static_program_can_wait_in_a_jail(cluster, tmp_path, jail):
    assert cluster.run(0, [WAITERS[1], jail], cwd=tmp_path).stdout == "0\n"


POSTER = """#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <unistd.h>
void* take(void* semaphore) { for (;;) sem_wait(semaphore); }
int main(int argc, char** argv) {
  sem_t* semaphore = shmat(shmget(IPC_PRIVATE, sizeof(sem_t), 0600), 0, 0);
  sem_init(semaphore, 1, 0);
  pthread_create(&(pthread_t){0}, 0, take, semaphore);
  struct sock_filter code[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_futex, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_clock_nanosleep, 1, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_exit_group, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS)};
  if (*argv[1] == 'c' ? chroot(".") : prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){6, code})) return 1;
  for (int i = 0; i < 10; ++i) usleep(60000), sem_post(semaphore);
  _exit(0);
}"""


@pytest.mark.parametrize("jail", ["chroot", "filter"])
def test_a_dynamic_program_can_keep_posting_in_a_jail(cluster, tmp_path, jail):
    run_checked(["gcc", "-x", "c", "-", "-o", tmp_path / "user"], input=POSTER)
    assert cluster.run(0, [tmp_path / "user", jail], cwd=tmp_path, check=False).returncode == 0
