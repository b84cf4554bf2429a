"""A process that ends in a proven loop leaves no right to the pages that it would have written."""

import os
import signal
import subprocess

import pytest
from localcluster import run_checked

SWEEPER = r"""#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>
enum { kPages = 2048 };
void leave(int signal) { _exit(0); }
void tell(int signal) { write(1, "\n", 1), pause(), _exit(0); }
int main(int argc, char** argv) {
  const char mode = *argv[1];
  if (argc > 2 && fork()) wait(0), tell(0);
  char (*pages)[4096] = shmat(shmget(1, kPages * 4096, IPC_CREAT | 0600), 0, 0);
  if (mode == 'f') return !memset(pages, 7, kPages * 4096);
  for (long i = mode == 'u' ? 57 : 0; mode == 'a' || mode == 'u'; ++i) if (i == kPages || pages[i][1] != 7) return i < kPages;
  if (mode != 'd') signal(SIGFPE, mode == 'e' ? leave : tell);
  for (long i = 0; i < kPages; ++i) pages[i][0] = kPages / (50 - i + pages[0][1]);  // by zero at page 57
}"""


@pytest.mark.parametrize("way", ["die", "exit", "tell"])
def test_a_crash_after_the_end_loses_no_page(waiting, tmp_path, way):
    program = tmp_path / "sweeper"
    run_checked(["gcc", "-O2", "-x", "c", "-", "-o", program], input=SWEEPER)
    waiting.run(0, [program, "fill"])
    agent = int((waiting.directory / "node4" / "agent.pid").read_text().split()[0])
    with waiting.start(4, ["prlimit", "--core=0", program, way, "in a child"], stdout=subprocess.PIPE) as parent:
        assert parent.stdout.readline() == "\n"
        os.kill(agent, signal.SIGKILL)
    assert waiting.run(0, [program, "unwritten" if way == "tell" else "all"], check=False).returncode == 0
