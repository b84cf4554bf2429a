"""Stores that wait for their page while a timer's handler keeps making calls."""

import pytest
from localcluster import run_checked
from weather import Weather

TICKER = r"""#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <unistd.h>
enum { kStores = 5, kMostTicks = 150 };
const char* calls;
int set, ticks;
volatile char* data;
void tick(int signal) {
  if (++ticks == kMostTicks) _exit(1);
  for (const char* call = calls; *call; ++call) {
    if (*call == 'w') data[8192] = ticks;
    else semctl(set, 0, SETVAL, ticks);
  }
  ualarm(5000, 0);
}
int main(int argc, char** argv) {
  data = shmat(shmget(IPC_PRIVATE, 1 << 24, 0600), 0, 0);
  set = semget(IPC_PRIVATE, 1, 0600), calls = argv[1];
  for (int i = 0; i < kStores; ++i) data[i << 20] = 1;
  semctl(set, 0, SETVAL, 1000);
  signal(SIGALRM, tick), ualarm(5000, 0);
  for (int i = 0; i < kStores; ++i) data[i << 20] = 2, getppid();
  signal(SIGALRM, SIG_IGN);
  printf("%d\n", ticks);
}"""


@pytest.mark.parametrize("calls, linking", [("s", "-pie"), ("ss", "-static"), ("ws", "-pie"), ("sws", "-pie")])
def test_a_store_ends_though_each_tick_comes_before_its_page(cluster, tmp_path, calls, linking):
    """The handler sets a value (s), which is a release, or writes another page (w)."""
    run_checked(["gcc", "-O2", linking, "-x", "c", "-", "-o", tmp_path / "ticker"], input=TICKER)
    with Weather(cluster, "--delay-ms", 5):
        assert int(cluster.run(0, [tmp_path / "ticker", calls]).stdout) > 0
