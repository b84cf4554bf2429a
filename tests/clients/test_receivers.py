"""A message that has left its queue reaches its receiver, however that thread leaves msgrcv."""

import pytest
from localcluster import BareKernel, LocalCluster, run_checked

JUMPER = """#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/msg.h>
#include <unistd.h>
struct { long type; char text[65536]; } message;
sigjmp_buf back;
volatile int is_armed, round_number, lost;
void jump(int signal) { if (is_armed) siglongjmp(back, 1); }
int main(int argc, char** argv) {
  const int queue = msgget(IPC_PRIVATE, 0600), size = atoi(argv[1]);
  signal(SIGALRM, jump);
  for (; round_number < 300; ++round_number) {
    message.type = 1;
    if (msgsnd(queue, &message, size, 0)) return 1;
    message.type = 0;
    if (!sigsetjmp(back, 1)) {
      is_armed = 1;
      ualarm(1 + round_number * 3, 0);
      msgrcv(queue, &message, size, 0, 0);
    }
    is_armed = 0;
    ualarm(0, 0);
    lost += message.type == 0 && msgrcv(queue, &message, size, 0, IPC_NOWAIT) != size;
  }
  printf("%d", lost);
}"""

CANCELLER = """#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <sys/msg.h>
#include <unistd.h>
int queue;
volatile int received;
void* work(void* unused) {
  for (long type; msgrcv(queue, &type, 0, 0, 0) == 0;) ++received;
  return unused;
}
int main(void) {
  queue = msgget(IPC_PRIVATE, 0600);
  int sent = 0;
  for (int round = 0; round < 30; ++round) {
    for (int i = 0; i < 20; ++i) sent += msgsnd(queue, &(long){1}, 0, 0) == 0;
    pthread_t worker;
    pthread_attr_t small;
    pthread_attr_init(&small), pthread_attr_setstacksize(&small, 1 << 20), pthread_create(&worker, &small, work, 0);
    while (received == sent - 20) continue;
    usleep(200);
    pthread_attr_t huge;  // no other thread can be started
    pthread_attr_init(&huge), pthread_attr_setstacksize(&huge, 1L << 60), pthread_setattr_default_np(&huge);
    pthread_cancel(worker);
    pthread_join(worker, 0);
    while (msgrcv(queue, &(long){0}, 0, 0, IPC_NOWAIT) == 0) ++received;
  }
  printf("%d", sent - received);
}"""


def build(source, folder, *flags):
    run_checked(["gcc", *flags, "-x", "c", "-", "-o", folder / "user"], input=source)
    return folder / "user"


@pytest.fixture(scope="module")
def roomy(tmp_path_factory):
    settings = tmp_path_factory.mktemp("roomy") / "config.toml"
    settings.write_text("limits.msgmax = 65536\nlimits.msgmnb = 65536\n")
    with LocalCluster(3, ["--config", settings]) as cluster:
        yield cluster


def test_linux_loses_no_large_message_to_a_jump(tmp_path):
    with BareKernel() as kernel:
        kernel.run(0, ["tee", "/proc/sys/kernel/msgmax", "/proc/sys/kernel/msgmnb"], input="65536")
        assert kernel.run(0, [build(JUMPER, tmp_path), 60000]).stdout == "0"


@pytest.mark.parametrize("size", [16000, 60000])
def test_a_handler_that_jumps_loses_no_message(roomy, tmp_path, size):
    assert roomy.run(0, [build(JUMPER, tmp_path), size]).stdout == "0"


@pytest.mark.parametrize("linking", ["-pie", "-static"])
def test_a_cancelled_worker_loses_no_message(roomy, tmp_path, linking):
    """Linux is no judge here, since glibc before 2.41 has a short gap of its own."""
    assert roomy.run(0, [build(CANCELLER, tmp_path, linking)]).stdout == "0"


KILLED = """#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/msg.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>
struct { long type; volatile long number, rivals; } own = {1}, *shared;
void await_some(void) { while (shared->number < 3) usleep(2000); }
void* execute(void* unused) { return await_some(), execl("/bin/true", "true", NULL), unused; }
int main(int argc, char** argv) {
  shared = shmat(shmget(atoi(argv[1]), 4096, IPC_CREAT | 0600), 0, 0);
  while (*argv[2] == 'r') ++shared->rivals, usleep(100);
  int lost = 0;
  for (int round = 0; round < 25; ++round) {
    const int queue = msgget(IPC_PRIVATE, 0600);
    own.number = shared->number = 0;
    const pid_t child = fork();
    if (child == 0 && *argv[2] == 'e') pthread_create(&(pthread_t){0}, 0, execute, 0);
    while (child == 0) {  // the queue is never empty
      ++own.number, msgsnd(queue, &own, 8, 0);
      if (own.number > 1) msgrcv(queue, shared, 8, 0, 0);
    }
    if (*argv[2] == 'k') await_some(), kill(child, SIGKILL);
    wait(0), msgrcv(queue, &own, 8, 0, 0);
    lost += own.number != shared->number + 1;
  }
  printf("%d", lost);
}"""


@pytest.mark.parametrize("key, linking, end", [(1, "-pie", "kill"), (2, "-static", "kill"), (3, "-pie", "exec")])
def test_a_killed_receivers_message_is_in_its_queue_or_in_its_segment(roomy, tmp_path, key, linking, end):
    program = build(KILLED, tmp_path, linking)
    assert roomy.run(0, [program, key, end]).stdout == "0"
    rival = roomy.start(1, [program, key, "rival"])
    try:
        assert roomy.run(0, [program, key, end]).stdout == "0"
    finally:
        rival.terminate()
