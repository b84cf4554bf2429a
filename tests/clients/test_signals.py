"""A signal that arrives while the shim or the tracer deals with a call acts as on Linux."""

import contextlib
import fcntl
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from localcluster import BIN, BareKernel, LocalCluster, eventually, run_checked
from support import program_of, runs_no_further, state

PROGRAMS = [BIN.parent / "tests/clients" / name for name in ["pestered", "pestered-static"]]
every_program = pytest.mark.parametrize("program", PROGRAMS, ids=lambda path: path.name)
every_handler = pytest.mark.parametrize("handler", ["restart", "interrupt"])


@every_handler
def test_linux_gives_the_expected_results(handler):
    with BareKernel() as kernel:
        assert kernel.run(0, [PROGRAMS[0], handler]).stdout == ""


@every_program
@every_handler
def test_every_reported_call(cluster, program, handler):
    done = cluster.run(0, [program, handler], check=False)
    assert (done.returncode, done.stdout, done.stderr) == (0, "", "")


@every_program
@every_handler
def test_exec_succeeds(cluster, program, handler):
    done = cluster.run(0, ["sh", "-c", f"for i in $(seq 30); do {program} {handler} exec; done"], check=False)
    assert done.stdout == "ok\n" * 30


def test_a_second_threads_exec_beside_a_first_call_gets_no_wake_signal(cluster):
    assert cluster.run(0, [BIN.parent / "tests/clients/restarter-static"]).stdout == ""


@pytest.mark.parametrize("who", ["failing", "first"])
def test_an_exec_that_fails_leaves_another_threads_guarded(cluster, who):
    racers = [cluster.start(0, [BIN.parent / "tests/clients/restarter", who], stdout=subprocess.PIPE) for _ in range(4)]
    assert [(racer.stdout.read(), racer.wait()) for racer in racers] == [("", 0)] * 4


def test_a_first_thread_that_polls_getppid_gets_the_signals(cluster, tmp_path):
    """Each is sent once the last was handled, and none before it has left pthread_create, which blocks signals."""
    source = """#include <pthread.h>
#include <signal.h>
#include <unistd.h>
_Thread_local volatile int here;
volatile int handled, polls;
void count(int signal) { ++here, ++handled; }
void* send_all(void* unused) {
  while (!polls) usleep(500);
  for (int sent = 1; sent <= 100; ++sent)
    for (kill(getpid(), SIGUSR1); handled < sent;) usleep(500);
  _exit(here > 0);
}
int main(void) {
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = count, .sa_flags = SA_NODEFER}, 0);
  for (pthread_create(&(pthread_t){0}, 0, send_all, 0);; polls = 1) getppid();
}"""
    run_checked(["gcc", "-x", "c", "-", "-o", tmp_path / "user"], input=source)
    cluster.run(0, [tmp_path / "user"])


def test_a_static_programs_handler_may_ask_for_its_parent(cluster, tmp_path):
    source = """#include <signal.h>
#include <sys/sem.h>
#include <unistd.h>
volatile int parent, is_wrong;
void check(int signal) { is_wrong |= getppid() != parent; }
int main(void) {
  int ends[2];
  parent = getppid();
  pipe(ends);
  semget(IPC_PRIVATE, 1, 0600);  // the tracer now follows reads of pipes
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = check}, 0);
  ualarm(20000, 20000);
  for (int round = 0; round < 10; ++round) check(read(ends[0], &(char){0}, 1));
  return is_wrong;
}"""
    run_checked(["gcc", "-static", "-x", "c", "-", "-o", tmp_path / "user"], input=source)
    cluster.run(0, [tmp_path / "user"])


SLEEPER = BIN.parent / "tests/clients/sleeper"
CASES = ["ignored", "ftok", "profile", "clock", "alarm", "other", "continue", "order", "jump", "inline", "late", "system", "once"]


@pytest.mark.parametrize("case", [*CASES, "fickle", "raw", "first-thread", "attach"])
def test_linux_passes_each_case(case):
    with BareKernel() as kernel:
        assert kernel.run(0, [SLEEPER, case]).stdout == ""


@pytest.mark.parametrize("linking", ["", "-static"])
@pytest.mark.parametrize("case", CASES)
def test_signals_act_as_on_linux(cluster, case, linking):
    done = cluster.run(0, [f"{SLEEPER}{linking}", case], check=False)
    assert (done.returncode, done.stdout, done.stderr) == (0, "", "")


def test_a_timer_on_a_processor_clock_ends_no_sleep(cluster):
    assert cluster.run(0, [SLEEPER, "long-clock"], check=False, timeout=1200).stdout == ""


def test_a_handler_and_an_unused_inline_call_leave_a_program_untraced(cluster, tmp_path):
    source = """#include <signal.h>
#include <unistd.h>
int main(int count, char** words) {
  sigaction(SIGINT, &(struct sigaction){.sa_handler = _exit}, 0);
  if (count > 1) __asm__ volatile("syscall" : : "a"(count) : "rcx", "r11");
  return write(1, "set\\n", 4) < 0 || read(0, &count, 1) < 0;
}"""
    run_checked(["gcc", "-x", "c", "-", "-o", tmp_path / "user"], input=source)
    with cluster.start(0, [tmp_path / "user"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as runner:
        runner.stdout.readline()
        assert "TracerPid:\t0\n" in open(f"/proc/{program_of(runner)}/status").read()  # inside, it is always 0


def test_a_handler_makes_no_contended_sem_open_fail(cluster):
    racers = [cluster.start(i % 3, [SLEEPER, "name"], stdout=subprocess.PIPE) for i in range(6)]
    assert [(racer.stdout.read(), racer.wait()) for racer in racers] == [("", 0)] * 6


@pytest.mark.parametrize("case", ["fickle", "raw"])
def test_a_handler_that_is_set_during_a_call_never_runs_inside_it(cluster, case):
    assert cluster.run(0, [SLEEPER, case]).stdout == ""


def test_a_call_takes_no_signal_that_is_due_in_the_first_thread(cluster):
    assert cluster.run(0, [SLEEPER, "first-thread"], check=False).stdout == ""


def test_a_stop_from_outside_interrupts_a_threaded_programs_semop(cluster):
    set = int(cluster.run(0, ["perl", "-e", "print semget 0, 1, 0600"]).stdout)
    script = f"""import ctypes, struct, threading, time
threading.Thread(target=time.sleep, args=[60], daemon=True).start()
print(ctypes.CDLL(None).semop({set}, struct.pack("Hhh", 0, -1, 0), 1))"""
    with cluster.start(0, ["/usr/bin/python3", "-c", script], stdout=subprocess.PIPE) as sleeper:
        cluster.run(0, ["perl", "-e", f"1 until semctl({set}, 0, 14, 0) == 1"])  # GETNCNT
        pid = program_of(sleeper)
        os.kill(pid, signal.SIGSTOP)
        eventually(lambda: state(pid) == "T", pause=0)
        os.kill(pid, signal.SIGCONT)
        cluster.run(0, ["perl", "-e", f"semop {set}, pack 's3', 0, 1, 0"])
        assert sleeper.stdout.readline() == "-1\n"


@pytest.mark.parametrize("threads", [[], ["threads"]], ids=["alone", "threads"])
@pytest.mark.parametrize(
    "wait, result", [("epoll", "0"), ("signal", "EAGAIN"), ("read", "EAGAIN"), ("recv", "EAGAIN"), ("send", "EAGAIN"), ("stop", "EINTR")]
)
def test_a_traced_wait_ends_as_on_linux(cluster, wait, result, threads):
    assert cluster.run(0, [BIN.parent / "tests/clients/timer-static", wait, *threads], timeout=20).stdout.split() == [result] * 2


@pytest.fixture(scope="module")
def patient_node(tmp_path_factory):
    """A node whose programs are not frozen while its agent is paused."""
    settings = tmp_path_factory.mktemp("patient") / "settings.toml"
    settings.write_text("lease_ms = 60000\n")
    with LocalCluster(nodes=1, up_options=["--config", settings]) as made:
        yield made


@pytest.mark.parametrize("linking", ["", "-static"])
@pytest.mark.parametrize("call", ["shmat", "shmdt", "kill"])
def test_a_signal_kills_a_program_that_waits_for_the_agent(patient_node, call, linking):
    # Only SIGKILL takes a traced thread out of a call that its agent has not yet read.
    number = signal.SIGKILL if linking and call != "shmdt" else signal.SIGTERM
    runner = patient_node.start(0, [f"{SLEEPER}{linking}", call], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    runner.stdout.readline()
    pid = program_of(runner)
    patient_node.drill("pause", 0)
    try:
        print(file=runner.stdin, flush=True)
        waits = ("47", "16", "-1")  # recvmsg, ioctl, and a page fault
        eventually(lambda: Path(f"/proc/{pid}/syscall").read_text().split()[0] in waits, what="the call to wait")
        os.kill(pid, number)
        eventually(lambda: runs_no_further(pid), patience=10, what="the program to end")
    finally:
        patient_node.drill("resume", 0)
    assert runner.wait(60) == -number


@pytest.mark.parametrize("call", ["shmat", "kill"])
def test_sigterm_kills_a_held_static_program_once_the_agent_goes_on(patient_node, call):
    runner = patient_node.start(0, [f"{SLEEPER}-static", call], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    runner.stdout.readline()
    pid = program_of(runner)
    patient_node.drill("pause", 0)
    try:
        print(file=runner.stdin, flush=True)
        eventually(lambda: Path(f"/proc/{pid}/syscall").read_text().startswith("16 "), what="the call's ioctl")
        os.kill(pid, signal.SIGTERM)
    finally:
        patient_node.drill("resume", 0)
    assert runner.wait(60) == -signal.SIGTERM


@pytest.mark.parametrize("linking", ["", "-static"])
@pytest.mark.parametrize("lock", ["flock", "fcntl"])
def test_an_alarm_ends_the_wait_for_a_file_lock_while_the_agent_is_silent(patient_node, key, tmp_path, lock, linking):
    actions = [f"attach:{key}", f"file:{tmp_path}/file", "pause", "alarm", lock]
    with (tmp_path / "file").open("w") as held:
        (fcntl.flock if lock == "flock" else fcntl.lockf)(held, fcntl.LOCK_EX)
        runner = patient_node.start(0, [SLEEPER.with_name(f"posix-user{linking}"), *actions], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert [runner.stdout.readline() for _ in range(2)] == ["0\n"] * 2
        patient_node.drill("pause", 0)
        try:
            print(file=runner.stdin, flush=True)
            time.sleep(1.5)
        finally:
            patient_node.drill("resume", 0)
        assert runner.communicate(timeout=10)[0].split() == ["0", "0", "EINTR"]


LOCKER = """
import ctypes, os, signal, sys
libc = ctypes.CDLL(None)
libc.shmat(libc.shmget(int(sys.argv[1]), 0, 0), None, 0)
libc.flock(os.open("/dev/shm/first", os.O_CREAT), 2)
libc.mount(b"new", b"/mnt", b"tmpfs", 0, None)
second = os.open("/mnt/second", os.O_CREAT)
signal.signal(signal.SIGALRM, lambda *_: None)
input("ready\\n")
signal.alarm(1)
print(libc.flock(second, 2))
"""


def test_so_it_does_after_the_message_about_file_locks(key, tmp_path):
    """The second file is on a mount that the agent has not been asked about."""
    (tmp_path / "settings.toml").write_text("lease_ms = 60000\n")
    with LocalCluster(nodes=3, up_options=["--config", tmp_path / "settings.toml"]) as cluster:
        cluster.run(1, ["perl", "-e", f"shmget({key}, 8, 01600)"])
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        runner = cluster.start(0, ["unshare", "--mount", "/usr/bin/python3", "-uc", LOCKER, key], **pipes)
        assert runner.stdout.readline() == "ready\n" and "That lock cannot guard" in runner.stderr.readline()
        with open(f"/proc/{program_of(runner)}/root/mnt/second") as held:
            fcntl.flock(held, fcntl.LOCK_EX)
            cluster.drill("pause", 0)
            try:
                print(file=runner.stdin, flush=True)
                time.sleep(1.5)
            finally:
                cluster.drill("resume", 0)
            assert runner.communicate(timeout=10)[0].split() == ["-1"]


def tracer_of(program):
    """It holds a pidfd of its run's first program."""
    for name in Path("/proc").glob("[0-9]*/comm"):
        with contextlib.suppress(OSError):
            if name.read_text() == "keyspan-tracer\n" and any(f"\nPid:\t{program}\n" in file.read_text() for file in name.parent.glob("fdinfo/*")):
                return int(name.parent.name)
    raise LookupError(program)


def test_a_handler_that_is_set_during_an_inspection_does_not_end_it(cluster):
    script = """import ctypes, signal, sys, threading
libc = ctypes.CDLL(None)
def interrupt():
    sys.stdin.readline()
    libc.sigaction(signal.SIGWINCH, (ctypes.c_void_p * 19)(ctypes.cast(libc.getpid, ctypes.c_void_p)), None)
    signal.pthread_kill(threading.main_thread().ident, signal.SIGWINCH)
    print("sent", flush=True)
segment = libc.shmget(0, 1, 0o600)
input("ready\\n")
threading.Thread(target=interrupt).start()
libc.shmat(segment, None, 0)"""
    with cluster.start(0, ["/usr/bin/python3", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as runner:
        runner.stdout.readline()
        pid = program_of(runner)
        tracer = tracer_of(pid)
        os.kill(tracer, signal.SIGSTOP)
        try:
            eventually(lambda: state(tracer) == "T")
            print(file=runner.stdin, flush=True)
            eventually(lambda: Path(f"/proc/{pid}/syscall").read_text().split()[0] == "183", what="the inspection")
            print(file=runner.stdin, flush=True)
            runner.stdout.readline()
        finally:
            os.kill(tracer, signal.SIGCONT)
        assert runner.communicate(timeout=60)[1] == ""
