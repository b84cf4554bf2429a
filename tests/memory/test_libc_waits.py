"""libc's waits and wakes pass through the shim, and behave as they would without it."""

import pytest
from localcluster import run_checked

USER = r"""#define _GNU_SOURCE
#include <execinfo.h>
#include <pthread.h>
#include <semaphore.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/msg.h>
#include <sys/shm.h>
#include <unistd.h>
#include <x86intrin.h>
sem_t* semaphore;
sigjmp_buf out;
pthread_t thread;
void* caller;
volatile int wrong, ticks;
void jump(int signal) { siglongjmp(out, 1); }
void tick(int signal) { wrong |= gettid() != getpid(), ++ticks; }
void unwind(int signal) {
  void* frames[32];
  int count = backtrace(frames, 32);
  while (count > 0 && frames[count - 1] != caller) --count;
  wrong |= count == 0, ++ticks;
}
void* take(void* after_jump) {
  if (after_jump && !sigsetjmp(out, 1)) {
    const int queue = msgget(IPC_PRIVATE, 0600);
    ++ticks, msgrcv(queue, &(long){0}, 0, 0, 0);
  }
  return ++ticks, (void*)(long)sem_wait(semaphore);
}
void await(int count) {
  while (ticks < count) usleep(1000);
  usleep(200000);
}
void a_wait_is_cancelled_after_a_jump_out_of_msgrcv(void) {
  signal(SIGUSR1, jump), pthread_create(&thread, 0, take, &out);
  await(1), pthread_kill(thread, SIGUSR1);
  await(2), pthread_cancel(thread), pthread_join(thread, 0);
}
__attribute__((noinline)) void a_wait_unwinds_from_each_instruction(void) {
  sem_t own;
  sem_init(&own, 0, 0), caller = __builtin_return_address(0), unwind(0), signal(SIGTRAP, unwind);
  sem_timedwait(&own, &(struct timespec){1});
  __writeeflags(__readeflags() | 0x100);
  sem_timedwait(&own, &(struct timespec){1});
  _exit(wrong || ticks < 100);
}
void a_post_whose_wake_never_comes_ends_a_wait(void) {
  pthread_create(&thread, 0, take, 0);
  await(1), sleep(2);  // the agent finds the sleeper meanwhile
  ++*(_Atomic int*)semaphore, pthread_join(thread, 0);
}
void a_post_sends_no_signal_to_another_thread(void) {
  signal(SIGALRM, tick), pthread_create(&thread, 0, take, 0);
  await(1), ticks = 0;  // a thread that starts takes any pending signal, on Linux too
  sem_init(semaphore + 1, 1, 0), ((int*)(semaphore + 1))[1] = 1;  // as if another node had a waiter
  for (int set = -1; ticks < 3000; sem_post(semaphore + 1), sem_wait(semaphore + 1)) if (set != ticks) set = ticks, ualarm(300, 0);
}
int main(void) {
  semaphore = shmat(shmget(IPC_PRIVATE, 4096, 0600), 0, 0);
  sem_init(semaphore, 1, 0);
  return CASE(), wrong;
}"""


@pytest.mark.parametrize("case", ["a_wait_is_cancelled_after_a_jump_out_of_msgrcv", "a_wait_unwinds_from_each_instruction",
                                  "a_post_whose_wake_never_comes_ends_a_wait", "a_post_sends_no_signal_to_another_thread"])
def test_as_on_linux(cluster, tmp_path, case):
    run_checked(["gcc", f"-DCASE={case}", "-x", "c", "-", "-o", tmp_path / "user"], input=USER)
    cluster.run(0, ["timeout", 30, tmp_path / "user"])
