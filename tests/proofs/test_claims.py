"""The processor judges the look-ahead: no page that it claims may be left unwritten. See judge.cpp."""

import os
import random
import subprocess

import pytest
from kernel_builds import WIDEST, build
from localcluster import BIN, run_checked
from random_programs import program

PROVABLE = ["axpyonly.f", "binstack.c", "copies.c", "drawn.c", "fd3d.f", "fft.f", "gain.c", "nmo.c", "noted.c", "openmp.c",
            "openmp3d.f", "rowptr.c", "saxpy.f", "sparse.c", "sponge.c", "tridag.f"]
OTHERS = ["alarmed.c", "checked.f", "despike.c", "header.c", "kirch.f", "mute.c", "qsorted.c", "scatter.c", "shell.f", "stolen.c",
          "threaded.c", "timed.c", "moved.c", "waited.c", "aliased.c", "domain.c", "inplace.c", "jumped.c",
          "flagged.c", "handled.c"]
# The first takes too many steps for a page, and the second reloads its addresses from memory that the threads share.
TOO_HARD = [("fft.f", "-O0"), ("openmp3d.f", "-O0")]
WAYS = [f"{compiler} {flags}" for flags in ("-O0", "-O2", WIDEST, "-Os -fstack-protector-all") for compiler in ("gcc", "clang-19")]
FIRST_SEED, SEEDS = map(int, os.environ.get("PROOF_SEEDS", "1 5").split())


def judge(command, every=0):
    settings = [f"LD_PRELOAD={BIN.parent}/tests/proofs/libjudge.so", f"JUDGE_EVERY={every}", "OMP_WAIT_POLICY=passive"]
    done = subprocess.run(["unshare", "--ipc", "env", *settings, *map(str, command)], stderr=subprocess.PIPE, text=True, timeout=600)
    assert done.returncode == 0, done.stderr
    counts = {name: int(count) for name, count in (word.split("=") for word in done.stderr.split())}
    assert counts["wrong"] == 0, counts
    return counts


@pytest.mark.parametrize("flags", ["-O0", "-O2", WIDEST])
@pytest.mark.parametrize("kernel", PROVABLE + OTHERS)
def test_a_kernel_writes_what_is_claimed(kernel, flags, tmp_path):
    counts = judge([build(kernel, flags, tmp_path), 3, 1501, 300])
    assert counts["written"] > 100 or kernel in ("alarmed.c", "timed.c", "waited.c")  # which stop after a time
    if kernel in PROVABLE and (kernel, flags) not in TOO_HARD:
        assert counts["waits"] * 20 < counts["written"], counts


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEEDS))
def test_a_random_program_writes_what_is_claimed(seed, tmp_path):
    (tmp_path / "random.c").write_text(program(random.Random(seed)))
    subprocess.run([*WAYS[seed % len(WAYS)].split(), "-w", "-fwrapv", "random.c", "-o", "random", "-lm"], cwd=tmp_path, check=True)
    assert judge([tmp_path / "random"], every=60)["claims"] > 100


@pytest.mark.parametrize("flags", ["-O0", "-O2"])
def test_a_loop_that_a_harmless_looking_handler_ends_writes_what_is_claimed(flags, tmp_path):
    judge([build("sly.c", flags, tmp_path), 3, 1501, 3000])


def test_a_loop_whose_process_a_handler_ends_writes_what_is_claimed(tmp_path):
    judge([build("ended.c", "-O2", tmp_path), 3, 1501, 300])


HANDLED = r"""#include <err.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
volatile int flag, *shared;
__attribute__((noinline)) void tell(void) { *shared = 1; }
__attribute__((noinline)) void note(void) { ++flag; }
void handle(int number) { %s; }
int main(void) {
  char (*pages)[4096] = shmat(shmget(0, 100 * 4096, 0600), 0, 0);
  signal(%s, handle);
  for (int i = 0; i < 100; ++i) pages[i][0] = 1;
}"""
# The judge has no latches, so these stand for handlers that keep firing.
SAFE_HANDLERS = [("", "SIGTERM"), ("note()", "SIGTERM"), ("if (flag) note(); else flag = number", "SIGTERM"), ("flag = 1; alarm(1)", "SIGALRM"),
                 ("tell()", "SIGTERM"), ("++*shared", "SIGALRM"), ("flag = *shared", "SIGALRM")]
LEAVING_HANDLERS = [(body, "SIGTERM") for body in (
    "_exit(1)", "tell(); tell()", "*shared = 1; shared[1] = 1", "signal(number, (void*)shared)", "exit(1)", "tell(); _exit(1)", "*shared = 1; _exit(1)", "flag = 1; abort()", "tell(); for (;;)", "if (flag) for (;;) tell()",
    "tell(); pause()", "tell(); signal(number, SIG_DFL); raise(number)", "kill(0, SIGKILL)", 'execl("/bin/echo", "echo", NULL)',
    "tell(); syscall(231, 0)", 'tell(); asm volatile("syscall" :: "a"(231))', 'errx(1, "ended")',
    "tell(); wait(0)", 'write(1, "", 1)', 'puts("")', "putchar(0)", "semop(0, 0, 1)", "msgrcv(0, 0, 0, 0, 0)", "tell(); while (!flag)",
    "while (!flag) tell()", "flag = 1; *shared = 1", "flag = 1; flag = number / flag", "tell(); *(volatile int*)8 = 1",
    "flag = 1; time((void*)shared)", "while (!flag)", "if (!flag) handle(number), (void)flag",
)] + [("", "SIGFPE"), ("tell()", "SIGFPE"), ("tell()", "SIGABRT"), ("((void (*)(void))shared)()", "SIGBUS")]


@pytest.mark.parametrize("flags", ["-O0", "-O2 -fstack-protector-strong"])
@pytest.mark.parametrize("handler", SAFE_HANDLERS + LEAVING_HANDLERS, ids=" at ".join)
def test_nothing_is_claimed_beside_a_handler_that_can_tell_and_not_go_back(handler, flags, tmp_path):
    run_checked(["gcc", "-w", *flags.split(), "-x", "c", "-", "-o", tmp_path / "handled"], input=HANDLED % handler)
    assert (judge([tmp_path / "handled"])["claims"] > 0) == (handler in SAFE_HANDLERS)


@pytest.mark.parametrize("flags", ["-O0", "-O2"])
def test_nothing_is_claimed_beside_a_handler_that_changes_the_saved_registers(flags, tmp_path):
    source = HANDLED.replace("(int number)", "(int number, void* info, long* context)") % ("context[21] = 0", "SIGTERM")
    run_checked(["gcc", "-w", *flags.split(), "-x", "c", "-", "-o", tmp_path / "handled"], input=source)
    assert judge([tmp_path / "handled"])["claims"] == 0


@pytest.mark.parametrize("body", ["flag = *shared", "++*shared"])
def test_no_variable_is_trusted_beside_a_handler_that_stores_through_a_pointer(body, tmp_path):
    source = HANDLED.replace("int main", "volatile int bound = 100;\nint main").replace("i < 100", "i < bound") % (body, "SIGTERM")
    run_checked(["gcc", "-w", "-O2", "-x", "c", "-", "-o", tmp_path / "handled"], input=source)
    assert (judge([tmp_path / "handled"])["waits"] == 100) == (body == "++*shared")


def test_nothing_is_claimed_beside_a_handler_whose_fault_can_repeat_for_ever(tmp_path):
    source = HANDLED.replace("int main", "void ignore(int number) {}\nint main") % ("volatile int ratio = number / flag", "SIGFPE, ignore), signal(SIGTERM")
    run_checked(["gcc", "-w", "-O2", "-x", "c", "-", "-o", tmp_path / "handled"], input=source)
    assert judge([tmp_path / "handled"])["claims"] == 0
