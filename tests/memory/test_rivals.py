"""Threads that could be taken for the winner of a post, or for each other."""

import os
import select
import subprocess
import time
from pathlib import Path

import pytest
from localcluster import eventually, run_checked
from support import program_of

WAITER = r"""#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int argc, char** argv) {
  union { sem_t semaphore; pthread_mutex_t mutex; volatile int word; }* lock = shmat(shmget(atoi(argv[1]), 4096, IPC_CREAT | 0600), 0, 0);
  const int is_mutex = *argv[2] == 'm';
  pthread_mutexattr_t shared;
  pthread_mutexattr_init(&shared), pthread_mutexattr_setpshared(&shared, 1);
  if (*argv[3] == 'h') return is_mutex ? pthread_mutex_init(&lock->mutex, &shared) || pthread_mutex_lock(&lock->mutex) : sem_init(&lock->semaphore, 1, 0);
  if (*argv[3] == 'w') return is_mutex ? pthread_mutex_lock(&lock->mutex) : sem_wait(&lock->semaphore), pause();
  while (*argv[3] == 'f' && (lock->word = 1, usleep(30000), __sync_bool_compare_and_swap(&lock->word, 1, 0))) usleep(30000);
  while (*argv[3] == 'c' && syscall(SYS_futex, lock, 1, 1) != 1) usleep(1000);  // a wake, for a lock that a rival has taken since
  const int asleep = lock->word;
  if (*argv[3] == 'p') lock->word = 1;  // a post, or an unlock and a newcomer's lock, whose wake went elsewhere
  while (lock->word != asleep) usleep(1000);
}"""

RIVAL = r"""#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/shm.h>
#include <unistd.h>
struct { _Alignas(1 << 20) sem_t semaphore; pthread_mutex_t mutex; pthread_cond_t condition; pthread_rwlock_t rwlock; }* locks;
char kind;
void* take(void* index) {
  typeof(locks) lock = locks + (long)index;
  if (kind == 's') sem_wait(&lock->semaphore);
  if (kind == 'r') pthread_rwlock_wrlock(&lock->rwlock);
  if (kind == 'm' || kind == 'c') pthread_mutex_lock(&lock->mutex);
  if (kind == 'c') pthread_cond_wait(&lock->condition, &lock->mutex);
  for (write(1, "\n", 1);;) pause();
}
int main(int argc, char** argv) {
  locks = shmat(shmget(1, COUNT * sizeof *locks, IPC_CREAT | 0600), 0, 0), kind = *argv[1];
  if (argc > 3) signal(SIGUSR1, exit);
  for (long i = 0; i < COUNT && argc > 2; ++i) pthread_create(&(pthread_t){0}, 0, take, (void*)i);
  if (argc > 2) return getchar() == 0;
  pthread_mutexattr_t m; pthread_condattr_t c; pthread_rwlockattr_t r;
  pthread_mutexattr_init(&m), pthread_condattr_init(&c), pthread_rwlockattr_init(&r);
  pthread_mutexattr_setpshared(&m, 1), pthread_condattr_setpshared(&c, 1), pthread_rwlockattr_setpshared(&r, 1);
  for (typeof(locks) lock = locks; lock < locks + COUNT; ++lock) {
    sem_init(&lock->semaphore, 1, 0), pthread_mutex_init(&lock->mutex, &m), pthread_cond_init(&lock->condition, &c);
    pthread_rwlock_init(&lock->rwlock, &r), pthread_rwlock_wrlock(&lock->rwlock);
    if (kind == 'm') pthread_mutex_lock(&lock->mutex);
  }
  for (write(1, "\n", 1); getchar() != EOF; ++locks) {
    if (kind == 's') sem_post(&locks->semaphore);
    if (kind == 'r') pthread_rwlock_unlock(&locks->rwlock);
    if (kind == 'm') pthread_mutex_unlock(&locks->mutex);
    if (kind == 'c') pthread_cond_signal(&locks->condition);
  }
}"""

SWEEPER = r"""#define _GNU_SOURCE
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <linux/sched.h>
#include <sys/mman.h>
#include <unistd.h>
enum { kSize = 1 << 20 };
int main(int argc, char** argv) {
  volatile char* data = shmat(shmget(IPC_PRIVATE, kSize, 0600), 0, 0);
  if (argc == 1) {
    const int set = semget(IPC_PRIVATE, 1, 0600);
    printf("%d\n", getpid()), fflush(stdout), getchar(), alarm(100);
    for (int lap = 0; lap < 100; ++lap, semctl(set, 0, SETVAL, 1))
      for (int at = 0; at < kSize; at += 4096) data[at] = lap;
    return 0;
  }
  if (unshare(CLONE_NEWPID) != 0) return 1;
  if (fork() != 0) return wait(0) < 0;
  pid_t wanted = atoi(argv[1]);
  struct clone_args child = {.exit_signal = SIGCHLD, .set_tid = (long)&wanted, .set_tid_size = 1};
  if (syscall(SYS_clone3, &child, sizeof(child)) != 0) return getchar() == 0;
  puts("faulting"), fflush(stdout);
  for (;;) data[0], syscall(SYS_madvise, data, 4096, MADV_DONTNEED);
}"""


def build(folder, source, *options):
    run_checked(["gcc", "-O2", *options, "-x", "c", "-", "-o", folder / "program"], input=source)
    return folder / "program"


@pytest.mark.parametrize("kind", ["semaphore", "mutex"])
@pytest.mark.parametrize("linking", ["-pie", pytest.param("-static", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: other-waiters-post-loses-page"))])
def test_a_sleeper_that_no_wake_chose_takes_no_right_to_write(cluster, tmp_path, linking, kind):
    program = [build(tmp_path, WAITER, linking), 1 + (kind == "mutex") + 2 * (linking == "-pie"), kind]

    def saved_after(action):
        cluster.run(0, [*program, action])
        return cluster.ask_agent(1, "activity")["counters"]["pages_saved"]

    cluster.run(0, [*program, "hold"])
    with cluster.start(1, [*program, "wait"]) as waiter:
        try:
            eventually(lambda: "futex" in Path(f"/proc/{program_of(waiter)}/wchan").read_text())
            assert saved_after("look") == saved_after("pass")
        finally:
            waiter.terminate()


@pytest.mark.parametrize("idle_seconds", [0, 1])
def test_a_sleeper_that_a_wake_chose_in_vain_takes_no_right_to_write(cluster, tmp_path, idle_seconds):
    program = [build(tmp_path, WAITER), 1, "mutex"]

    def saved_once_asleep():
        eventually(lambda: "futex" in Path(f"/proc/{program_of(waiter)}/wchan").read_text())
        cluster.run(0, [*program, "look"])
        return cluster.ask_agent(1, "activity")["counters"]["pages_saved"]

    cluster.run(0, [*program, "hold"])
    waiter = cluster.start(1, [*program, "wait"])
    before = saved_once_asleep()
    time.sleep(idle_seconds)  # a shard runs nothing for a node that it has not answered lately
    cluster.run(0, [*program, "choose"])
    assert saved_once_asleep() == before


def test_a_static_sleeper_gets_a_lock_that_is_only_briefly_free_with_no_wake(cluster, tmp_path):
    program = [build(tmp_path, WAITER, "-static"), 1, "semaphore"]
    cluster.run(0, [*program, "hold"])
    waiter = cluster.start(1, [*program, "wait"])
    eventually(lambda: "futex" in Path(f"/proc/{program_of(waiter)}/wchan").read_text())
    cluster.run(0, ["timeout", 30, *program, "flicker"])


COUNT = 6
READ_ALL = ["perl", "-e", f"shmread(shmget(1, 0, 0), $byte, $_ << 20, 1) or die for 0..{COUNT - 1}"]


def start_rivals(cluster, folder, linking, kind, *roles):
    """Returns the poster, and the rivals by their nodes."""
    program = [build(folder, RIVAL, linking, f"-DCOUNT={COUNT}"), kind]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    poster = cluster.start(0, program, **pipes)
    poster.stdout.readline()
    rivals = {}
    for node in 1, 2:
        rivals[node] = cluster.start(node, [*program, *roles], **pipes)
        threads = Path(f"/proc/{program_of(rivals[node])}/task")
        eventually(lambda: sum("futex" in place.read_text() for place in threads.glob("*/wchan")) == COUNT)
    return poster, rivals


def post(poster, rivals):
    """Returns the loser's node."""
    print(file=poster.stdin, flush=True)
    [winner] = select.select([rival.stdout for rival in rivals.values()], [], [], 60)[0]
    os.read(winner.fileno(), 1)
    [loser] = (node for node, rival in rivals.items() if rival.stdout is not winner)
    return loser


@pytest.mark.parametrize(("linking", "kind", "roles"), [
    *((linking, kind, ["take"]) for linking in ("-pie", "-static") for kind in ("semaphore", "mutex", "condition", "rwlock")),
    pytest.param("-pie", "mutex", ["take", "handle"], marks=pytest.mark.xfail(raises=AssertionError, reason="known issue: other-waiters-post-loses-page"))])
def test_the_loser_of_a_post_takes_no_right_to_write(cluster, tmp_path, linking, kind, roles):
    poster, rivals = start_rivals(cluster, tmp_path, linking, kind, *roles)

    def saved():
        cluster.run(3, READ_ALL)
        return {node: cluster.ask_agent(node, "activity")["counters"]["pages_saved"] for node in rivals}

    for _ in range(COUNT):
        before = saved()
        loser = post(poster, rivals)
        assert saved()[loser] == before[loser]


def test_a_loser_that_stores_for_itself_has_its_page_saved_unasked(waiting, tmp_path):
    poster, rivals = start_rivals(waiting, tmp_path, "-pie", "mutex", "take", "handle")
    losers = [post(poster, rivals) for _ in range(COUNT)]
    time.sleep(2)  # ten times what is promised; to look at the pages would save them
    waiting.drill("crash", losers[-1])
    waiting.run(3, READ_ALL)


def test_a_namesake_in_another_pid_namespace_holds_up_no_fault(cluster, tmp_path):
    program = build(tmp_path, SWEEPER)
    worker = cluster.start(0, [program], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    with cluster.start(0, [program, worker.stdout.readline()], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as namesake:
        assert namesake.stdout.readline() == "faulting\n"
        worker.communicate()
    assert worker.returncode == 0
