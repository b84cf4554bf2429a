"""The freeze, the fence and the pid range, with the lease in the test's hands."""

import contextlib
import errno
import fcntl
import os
import re
import select
import signal
import socket
import struct
import subprocess
import termios
import time
from pathlib import Path

import pytest
from localcluster import BIN, LocalCluster, run_checked
from support import *

# How late the fence's timer and the kill may be. The council's margin is no shorter.
MARGIN = 0.25


def test_programs_freeze_before_the_lease_ends_and_thaw_on_renewal(node, folder):
    spinner = Spinner(node, 0, folder)
    for _ in range(2):
        node.tell("withhold-lease")
        lease_end = boot_time() + node.LEASE
        node.expect("frozen")
        time.sleep(node.LEASE / 2)
        assert spinner.last_alive() < lease_end
        node.tell("renew-lease")
        spinner.wait_until_running()


def test_an_agent_hears_of_a_freeze_that_began_and_ended_between_its_looks(node, folder):
    spinner = Spinner(node, 0, folder)
    node.tell("stall")
    spinner.wait_until_frozen()
    node.tell("renew-lease")
    spinner.wait_until_running()
    node.tell("go on")
    for event in "still frozen", "frozen", "thawed":
        node.expect(event)


@pytest.mark.parametrize("call", ["epoll_wait", "sigwaitinfo", "recv"])
def test_a_sleeping_program_cannot_tell_that_it_was_frozen(node, call):
    ours, theirs = socket.socketpair()
    runner = node.start(0, [SUBJECT, "sleep-in", call], stdin=theirs, stdout=subprocess.PIPE)
    assert read_line(runner.stdout) == "ready"
    node.tell("withhold-lease")
    node.expect("frozen")
    node.tell("renew-lease")
    node.expect("thawed")
    assert not select.select([runner.stdout], [], [], 0.2)[0], read_line(runner.stdout)
    ours.send(b"x")
    runner.send_signal(signal.SIGUSR1)
    assert read_line(runner.stdout) == "woken"


MEGABYTE = bytes(i % 251 for i in range(1 << 20))


def tcp_pair():
    """With buffers far smaller than a transfer."""
    with socket.create_server(("127.0.0.1", 0)) as door:
        door.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        theirs = socket.create_connection(door.getsockname())
        theirs.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
        return door.accept()[0], theirs


def start_transfer(node, call, program=SUBJECT, mode="transfer", pair=socket.socketpair):
    ours, theirs = pair()
    ours.settimeout(PATIENCE)
    with theirs:
        runner = node.start(0, [program, mode, call], stdin=theirs, stdout=subprocess.PIPE)
    assert read_line(runner.stdout) == "ready"
    return ours, runner


def receive(ours, count):
    got = b""
    while len(got) < count and (more := ours.recv(count - len(got))):
        got += more
    return got


def wait_until_taken(ours):
    eventually(lambda: fcntl.ioctl(ours, termios.TIOCOUTQ, bytes(4)) == bytes(4))


def freeze_and_thaw(node):
    node.tell("withhold-lease")
    node.expect("frozen")
    node.tell("renew-lease")
    node.expect("thawed")


def test_a_transfer_goes_on_through_freezes_and_ignored_signals(node):
    calls = {call: start_transfer(node, call) for call in ["write", "writev", "pwritev2", "send", "sendmsg", "sendmmsg", "recv", "recvmsg"]}
    for start, end in [(0, 600), (600, 300_000), (300_000, 1 << 20)]:
        if start > 0:
            freeze_and_thaw(node)
        for call, (ours, runner) in calls.items():
            os.kill(program_of(runner), signal.SIGWINCH)
            if call.startswith("recv"):
                ours.sendall(MEGABYTE[start:end])
            else:
                assert receive(ours, end - start) == MEGABYTE[start:end], call
    assert {call: int(read_line(runner.stdout)) for call, (_, runner) in calls.items()} == dict.fromkeys(calls, 1 << 20)


@pytest.mark.parametrize("ending", ["handler", "end of file"])
def test_a_transfer_that_was_frozen_still_ends_early_when_it_should(node, ending):
    ours, runner = start_transfer(node, "recv")
    ours.sendall(MEGABYTE[:100])
    freeze_and_thaw(node)
    ours.sendall(MEGABYTE[100:300])
    wait_until_taken(ours)
    os.kill(program_of(runner), signal.SIGUSR1) if ending == "handler" else ours.close()
    assert read_line(runner.stdout) == "300"


def test_a_traced_programs_transfers_go_on_through_a_freeze_and_ignored_signals():
    with LocalCluster(1) as cluster:
        writes, reads, handled = (start_transfer(cluster, call, HELPERS / "subject-static") for call in ["writev", "recv", "recv"])
        first = receive(writes[0], 1)
        for ours, _ in reads, handled:
            ours.sendall(MEGABYTE[:100])
            wait_until_taken(ours)
        events = cgroup_of(program_of(reads[1])) / "cgroup.events"
        cluster.drill("pause", 0)
        eventually(lambda: "frozen 1" in events.read_text())
        cluster.drill("resume", 0)
        for ours, runner in reads, handled:
            os.kill(program_of(runner), signal.SIGWINCH)
            ours.sendall(MEGABYTE[100:300])
            wait_until_taken(ours)
        os.kill(program_of(handled[1]), signal.SIGUSR1)
        reads[0].sendall(MEGABYTE[300:])
        assert first + receive(writes[0], 1 << 20) == MEGABYTE
        assert [int(read_line(runner.stdout)) for _, runner in (writes, reads, handled)] == [1 << 20, 1 << 20, 300]


def test_so_they_do_if_the_freeze_is_never_complete(node):
    ours, runner = start_transfer(node, "recv", HELPERS / "subject-static", "transfer-beside-stranded")
    ours.sendall(MEGABYTE[:100])
    wait_until_taken(ours)
    freeze_and_thaw(node)
    with contextlib.suppress(ConnectionError):
        ours.sendall(MEGABYTE[100:])
    assert int(read_line(runner.stdout)) == 1 << 20


def start_part(node, call, program, mode, pair):
    """A transfer that has moved some bytes, and sleeps."""
    ours, runner = start_transfer(node, call, HELPERS / program, mode, pair)
    ours.sendall(MEGABYTE[:100]) if call == "recv" else receive(ours, 1)
    wait_until_taken(ours)
    calls = Path(f"/proc/{program_of(runner)}/syscall")
    eventually(lambda: calls.read_text().split()[:2] == [{"recv": "45", "write": "1", "sendfile": "40"}[call], "0x0"] and state(program_of(runner)) == "S")
    return ours, runner


@pytest.mark.parametrize("mode", ["transfer", "transfer-in-sandbox"])
def test_a_transfer_over_tcp_goes_on_too(node, mode):
    calls = {call: start_part(node, call, "subject", mode, tcp_pair) for call in ["write", "recv"]}
    freeze_and_thaw(node)
    calls["recv"][0].sendall(MEGABYTE[100:])
    assert receive(calls["write"][0], 1 << 20) == MEGABYTE[1:]
    assert [int(read_line(runner.stdout)) for _, runner in calls.values()] == [1 << 20] * 2


@pytest.mark.parametrize("mode, kinds", [
    ("transfer-twice", ["write", "recv"]),
    pytest.param("transfer-twice-in-sandbox", ["recv"], marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: resumed-transfer-eats-error")),
], ids=["plain", "sandboxed"])
def test_a_transfer_that_goes_on_leaves_a_reset_to_the_next_call(node, mode, kinds):
    transfers = [start_part(node, call, program, mode, tcp_pair) for call in kinds for program in ["subject", "subject-static"]]
    freeze_and_thaw(node)
    for ours, runner in transfers:
        calls = Path(f"/proc/{program_of(runner)}/syscall")
        eventually(lambda: "freezer" not in calls.with_name("wchan").read_text() and state(program_of(runner)) == "S")
        ours.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        ours.close()
        assert runner.wait(PATIENCE) == errno.ECONNRESET
        assert int(read_line(runner.stdout)) >= 100


@pytest.mark.parametrize("call, mode", [("sendfile", "transfer"), ("write", "transfer-in-sandbox")])
def test_a_local_peer_that_leaves_during_a_freeze_raises_no_sigpipe(node, call, mode):
    ours, runner = start_part(node, call, "subject", mode, socket.socketpair)
    node.tell("withhold-lease")
    node.expect("frozen")
    ours.close()
    node.tell("renew-lease")
    node.expect("thawed")
    assert runner.wait(PATIENCE) == 0
    assert int(read_line(runner.stdout)) > 0


@pytest.mark.parametrize("options, rounds", [
    ([], 10),
    (["-static"], 2),
    pytest.param(["-DTCP"], 20, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: tcp-write-loses-count")),
], ids=["local", "traced", "tcp"])
def test_a_peer_that_leaves_at_the_thaw_leaves_the_sender_its_count(node, tmp_path, options, rounds):
    """A race, so many pairs run it."""
    source = """#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  int file = memfd_create("zeros", 0), failed = 0, ends[2];
  ftruncate(file, 1 << 24);
  for (int i = 0; i < 20; ++i) {
#ifdef TCP
    struct sockaddr_in place = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    const int door = socket(AF_INET, SOCK_STREAM, 0);
    bind(door, (void*)&place, sizeof place), listen(door, 1), getsockname(door, (void*)&place, &(socklen_t){sizeof place});
    connect(ends[0] = socket(AF_INET, SOCK_STREAM, 0), (void*)&place, sizeof place);
    ends[1] = accept(door, 0, 0);
    static char zeros[1 << 26];
    if (fork() == 0) _exit(close(ends[1]) || write(ends[0], zeros, sizeof zeros) <= 0);
#else
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    if (fork() == 0) _exit(close(ends[1]) || sendfile(ends[0], file, &(off_t){0}, 1 << 24) <= 0);
#endif
    recv(ends[1], &(char){0}, 1, MSG_PEEK);
    if (fork() == 0) _exit(read(0, &(char){0}, 1));
    close(ends[1]);
  }
  write(1, "ready\\n", 6);
  for (int status = 0; wait(&status) > 0;) failed += status != 0;
  return failed;
}"""
    run_checked(["gcc", "-D_GNU_SOURCE", *options, "-x", "c", "-", "-o", tmp_path / "pairs"], input=source)
    for _ in range(rounds):
        runner = node.start(0, [tmp_path / "pairs"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        read_line(runner.stdout)
        node.tell("withhold-lease")
        node.expect("frozen")
        runner.stdin.close()
        node.tell("renew-lease")
        node.expect("thawed")
        assert runner.wait(PATIENCE) == 0


@pytest.mark.parametrize("more", [0, 300_000])
def test_a_sendfile_that_goes_on_gives_its_count_after_a_reset(node, more):
    ours, runner = start_part(node, "sendfile", "subject", "transfer", tcp_pair)
    freeze_and_thaw(node)
    receive(ours, more)
    eventually(lambda: select.select([ours], [], [], 0)[0])
    pid = program_of(runner)
    eventually(lambda: "freezer" not in Path(f"/proc/{pid}/wchan").read_text() and state(pid) == "S")
    ours.close()  # with unread bytes
    assert int(read_line(runner.stdout)) > 0


@pytest.mark.parametrize("pair", [socket.socketpair, tcp_pair])
@pytest.mark.parametrize("call", ["write", "recv"])
def test_ignored_signals_do_not_put_off_a_transfers_time_out(node, call, pair):
    ours, runner = start_transfer(node, call, HELPERS / "subject-static", "transfer-for-a-second", pair)
    pid = program_of(runner)
    with contextlib.suppress(ConnectionError):
        ours.sendall(MEGABYTE[:100])

    def has_ended():
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGWINCH)
        return runner.poll() is not None

    eventually(has_ended, patience=10, what="the time-out")


@pytest.mark.parametrize("call, number, program", [
    ("io_getevents", "208", "subject"),
    ("io_getevents", "208", "subject-static"),
    pytest.param("recvmmsg", "299", "subject", marks=pytest.mark.xfail(raises=AssertionError, reason="known issue: freeze-cuts-batches")),
])
def test_a_wait_for_a_batch_goes_on_through_a_freeze(node, call, number, program):
    ours, runner = start_transfer(node, call, HELPERS / program, "batch")
    pid = program_of(runner)
    ours.send(b"1")
    wait_until_taken(ours)
    eventually(lambda: Path(f"/proc/{pid}/syscall").read_text().split()[0] == number and "seccomp" not in Path(f"/proc/{pid}/wchan").read_text())
    freeze_and_thaw(node)
    select.select([runner.stdout], [], [], 0.2)
    with contextlib.suppress(ConnectionError):
        ours.send(b"2")
    assert read_line(runner.stdout) == "2"


def test_an_ignored_signal_does_not_cut_a_traced_programs_transfer(node):
    ours, runner = start_transfer(node, "write", HELPERS / "subject-static")
    first = receive(ours, 1)
    os.kill(program_of(runner), signal.SIGWINCH)
    assert first + receive(ours, 1 << 20) == MEGABYTE


TIME_OUT = ["env", f"LD_PRELOAD={BIN.parent}/lib/libkeyspan.so", SUBJECT, "time-out"]  # a lone node's shim is empty

# Each call's number, the place of its time-out, and whether that is in milliseconds.
TIMED_WAITS = {"epoll_wait": (232, 4, True), "epoll_pwait": (281, 4, True), "epoll_pwait2": (441, 4, False), "sigtimedwait": (128, 3, False)}


def time_out_of(runner, call):
    """In seconds, as the kernel was given it, once the program sleeps in the call."""
    number, place, in_milliseconds = TIMED_WAITS[call]
    folder = Path(f"/proc/{program_of(runner)}")
    words = lambda: (folder / "syscall").read_text().split()
    eventually(lambda: state(program_of(runner)) == "S" and "freezer" not in (folder / "wchan").read_text() and words()[0] == str(number))
    if in_milliseconds:
        return int(words()[place], 16) / 1000
    with open(folder / "mem", "rb") as memory:
        seconds, nanoseconds = struct.unpack("qq", os.pread(memory.fileno(), 16, int(words()[place], 16)))
    return seconds + nanoseconds / 1e9


def test_a_freeze_does_not_start_a_time_out_again(node):
    started = time.monotonic()
    runners = {call: node.start(0, [*TIME_OUT, call, 3600_000], stdout=subprocess.PIPE) for call in TIMED_WAITS}
    assert {read_line(runner.stdout) for runner in runners.values()} == {"ready"}
    assert [time_out_of(runner, call) for call, runner in runners.items()] == [3600] * len(runners)
    asleep = time.monotonic()
    for _ in range(2):
        node.tell("withhold-lease")
        node.expect("frozen")
        least = time.monotonic() - asleep
        node.tell("renew-lease")
        node.expect("thawed")
        for call, runner in runners.items():
            assert least - 0.001 <= 3600 - time_out_of(runner, call) <= time.monotonic() - started, call


def test_nor_does_it_end_one_early(node):
    """The shorter ones run out during the freeze."""
    spans = [round(node.LEASE * part * 1000) for part in (1, 1.5)]
    runners = [(span, node.start(0, [*TIME_OUT, call, span], stdout=subprocess.PIPE)) for call in TIMED_WAITS for span in spans]
    assert {read_line(runner.stdout) for _, runner in runners} == {"ready"}
    node.tell("withhold-lease")
    node.expect("frozen")
    time.sleep(node.LEASE / 4)
    node.tell("renew-lease")
    for span, runner in runners:
        assert int(read_line(runner.stdout)) >= span


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: freeze-restarts-time-out")
def test_a_freeze_does_not_start_a_sockets_time_out_again(node):
    ours, theirs = socket.socketpair()
    runner = node.start(0, [*TIME_OUT, "recv", 6000], stdin=theirs, stdout=subprocess.PIPE)
    assert read_line(runner.stdout) == "ready"
    freeze_and_thaw(node)
    assert int(read_line(runner.stdout)) < 6000 + 1000 * node.LEASE / 2


def test_a_thaw_leaves_a_stopped_program_stopped(node, folder):
    spinner = Spinner(node, 0, folder)
    os.kill(spinner.pid, signal.SIGSTOP)
    eventually(lambda: state(spinner.pid) == "T")
    stopped_at = boot_time()
    node.tell("withhold-lease")
    node.expect("frozen")
    node.tell("renew-lease")
    node.expect("thawed")
    time.sleep(0.2)
    assert spinner.last_alive() < stopped_at
    os.kill(spinner.pid, signal.SIGCONT)
    spinner.wait_until_running()


def test_no_program_starts_on_a_frozen_node(node, folder):
    node.tell("withhold-lease")
    node.expect("frozen")
    runner = node.start(0, ["touch", folder / "started"])
    time.sleep(0.5)
    assert not (folder / "started").exists()
    node.tell("renew-lease")
    assert runner.wait(PATIENCE) == 0
    assert (folder / "started").exists()


def test_a_stopped_agent_means_a_freeze(node, folder):
    spinner = Spinner(node, 0, folder)
    node.agent.send_signal(signal.SIGSTOP)
    try:
        eventually(lambda: state(node.agent.pid) == "T")
        lease_end = boot_time() + node.LEASE
        spinner.wait_until_frozen()
        assert spinner.last_alive() < lease_end
    finally:
        node.agent.send_signal(signal.SIGCONT)
    spinner.wait_until_running()


@pytest.mark.parametrize("victims", ["warden", "warden init"])
def test_a_stopped_warden_means_the_fence(node, folder, victims):
    spinners = [Spinner(node, 0, folder) for _ in range(4)]
    for victim in victims.split():
        os.kill(getattr(node, victim + "_pid"), signal.SIGSTOP)
    lease_end = boot_time() + node.LEASE
    for spinner in spinners:
        assert "lease ended" in spinner.last_words()
        assert spinner.last_alive() < lease_end + MARGIN
    node.expect("gone")


@pytest.mark.parametrize("agent", ["runs", "stalls"])
def test_the_fence_holds_though_the_warden_cannot_die(node, folder, agent):
    spinner = Spinner(node, 0, folder)
    with held_by_a_debugger(node.warden_pid, at_exit=True):
        os.kill(node.warden_pid, signal.SIGSTOP)
        if agent == "stalls":
            node.agent.send_signal(signal.SIGSTOP)
        lease_end = boot_time() + node.LEASE
        comes_true(lambda: runs_no_further(spinner.pid), 2 * node.LEASE)
        node.agent.send_signal(signal.SIGCONT)
    assert "lease ended" in spinner.last_words()
    assert spinner.last_alive() < lease_end + MARGIN


@pytest.mark.parametrize("guard", ["warden_pid", "init_pid"])
def test_the_guards_code_is_locked_in_memory(node, guard):
    def is_locked():
        smaps = Path(f"/proc/{getattr(node, guard)}/smaps").read_text()
        code = re.findall(r" r-xp [^\n]*/.*?Size: +(\d+).*?Rss: +(\d+).*?VmFlags:([^\n]*)", smaps, re.DOTALL)
        return code and all(size == resident and "lo" in flags.split() for size, resident, flags in code)

    assert comes_true(is_locked, 10)


def test_programs_that_a_stopped_warden_cannot_thaw_are_killed(node, folder):
    spinner = Spinner(node, 0, folder)
    node.tell("withhold-lease")
    node.expect("frozen")
    os.kill(node.warden_pid, signal.SIGSTOP)
    node.tell("renew-lease")
    assert "did not thaw" in spinner.last_words()
    node.expect("gone")


@pytest.mark.parametrize("priority", [60, 99])
def test_a_real_time_program_cannot_keep_the_warden_from_its_core(folder, priority):
    cores = os.sched_getaffinity(0)
    with contextlib.ExitStack() as stack:
        os.sched_setaffinity(0, {max(cores)})
        stack.callback(os.sched_setaffinity, 0, cores)
        node = stack.enter_context(LoneNode(folder / "run"))
        spinner = Spinner(node, 0, folder)
        os.sched_setaffinity(0, cores)
        node.tell("withhold-lease")
        lease_end = boot_time() + node.LEASE
        stack.callback(os.kill, spinner.pid, signal.SIGKILL)
        time.sleep(node.LEASE * 0.8)  # the core is taken for as short a time as will do
        os.sched_setscheduler(spinner.pid, os.SCHED_FIFO, os.sched_param(priority))
        time.sleep(max(0, lease_end + 2 * MARGIN - boot_time()))
        assert spinner.last_alive() < lease_end + MARGIN


@pytest.mark.parametrize("victim", ["warden_pid", "init_pid"])
def test_programs_die_with_their_guards(node, folder, victim):
    spinner = Spinner(node, 0, folder)
    os.kill(getattr(node, victim), signal.SIGKILL)
    assert "warden or init process died" in spinner.last_words()
    node.expect("gone")


@pytest.mark.parametrize("victim", ["warden", "reaper"])
def test_the_reaper_ends_with_the_programs(node, folder, victim):
    spinner = Spinner(node, 0, folder)
    pids = {"warden": node.warden_pid, "reaper": child_named(node.init_pid, "keyspan-reaper")}
    os.kill(pids[victim], signal.SIGKILL)
    assert "was killed" in spinner.last_words()
    eventually(lambda: is_dead(pids["reaper"]))


def test_programs_die_with_the_agent_and_the_next_one_tidies_up(node, folder):
    spinner = Spinner(node, 0, folder)
    cgroup = cgroup_of(spinner.pid)
    node.agent.kill()
    assert "agent is gone" in spinner.last_words()
    eventually(lambda: is_dead(node.warden_pid) and is_dead(node.init_pid))
    with LoneNode(node.run_dir):
        assert not cgroup.exists()


def test_a_dead_agents_programs_are_not_seen_to_end_before_its_lease(node, folder):
    spinner = Spinner(node, 0, folder)
    lease_end = boot_time() + node.LEASE
    for _ in range(2):  # the lease is renewed between the two
        node.tell("renew-lease")
    node.agent.kill()
    eventually(lambda: is_dead(spinner.pid))
    assert boot_time() > lease_end
    with LoneNode(node.run_dir):  # which removes the cgroup
        pass


def test_expulsion_kills_frozen_programs_and_says_why(node, folder):
    spinner = Spinner(node, 0, folder)
    node.tell("withhold-lease")
    node.expect("frozen")
    frozen_at = boot_time()
    node.tell("expel")
    assert "was killed: the node was expelled" in spinner.last_words()
    assert spinner.last_alive() < frozen_at + MARGIN
    node.expect("gone")


def test_a_stopped_runner_does_not_hold_up_the_node(node, folder):
    spinner = Spinner(node, 0, folder)
    spinner.runner.send_signal(signal.SIGSTOP)
    node.tell("expel")
    node.expect("gone")
    assert is_dead(spinner.pid)
    spinner.runner.send_signal(signal.SIGCONT)
    assert "expelled" in spinner.last_words()


def test_a_program_that_is_stuck_in_the_kernel_does_not_hold_up_the_node(node, folder):
    spinner = Spinner(node, 0, folder)
    with held_by_a_debugger(spinner.pid, at_exit=True):
        node.tell("expel")
        node.expect("gone")
        gone_at = boot_time()
        assert not is_dead(spinner.pid)
    assert "expelled" in spinner.last_words()
    assert spinner.last_alive() < gone_at


def move_out(spinner):
    (cgroup_of(os.getpid()) / "cgroup.procs").write_text(str(spinner.pid))


@pytest.mark.parametrize("mode", ["spin", "spin-without-main-thread"])
def test_a_program_moved_out_of_its_cgroup_is_killed_instead_of_frozen(node, folder, mode):
    stray, other = Spinner(node, 0, folder, mode), Spinner(node, 0, folder, mode)
    move_out(stray)
    node.tell("withhold-lease")
    lease_end = boot_time() + node.LEASE
    node.expect("frozen")
    frozen_by = boot_time()
    assert "could not be frozen" in stray.last_words()
    assert stray.last_alive() < min(frozen_by, lease_end)
    node.tell("renew-lease")
    other.wait_until_running()


def test_a_freeze_does_not_take_a_signals_relay_for_a_program(node):
    """Like the agent's relay, the child is born from outside the node, and has no exit signal."""
    reaper = child_named(node.init_pid, "keyspan-reaper")
    script = f"""$| = 1; open $node, '/proc/{reaper}/ns/pid'; syscall(308, fileno $node, 0) == 0 or die;
        if (syscall 56, 0, 0, 0, 0, 0) {{ waitpid -1, 0x40000000 }} else {{ syswrite STDOUT, $_ while sysread STDIN, $_, 99 }}"""
    with subprocess.Popen(["perl", "-e", script], bufsize=0, **PIPES) as relay:
        relay.stdin.write(b"born\n")
        assert read_line(relay.stdout) == "born"
        node.tell("withhold-lease")
        node.expect("frozen")
        relay.stdin.write(b"alive\n")
        assert read_line(relay.stdout) == "alive"


@pytest.mark.parametrize("mode", ["spin", "spin-without-main-thread"])
def test_a_frozen_program_that_is_moved_out_is_killed(node, folder, mode):
    *strays, other = [Spinner(node, 0, folder, mode) for _ in range(3)]
    node.tell("withhold-lease")
    node.expect("frozen")
    for stray in strays:
        move_out(stray)
        moved_at = boot_time()
        assert "could not be frozen" in stray.last_words()
        assert stray.last_alive() < moved_at + MARGIN
    node.tell("renew-lease")
    other.wait_until_running()


def test_pids_stay_in_range_through_many_times_the_range(node):
    runners = [node.start(0, [SUBJECT, "take-pids", 20_000], stdout=subprocess.PIPE) for _ in range(4)]
    for runner in runners:
        lowest, highest = map(int, runner.communicate(timeout=10 * PATIENCE)[0].split())
        assert lowest in node.PIDS and highest in node.PIDS


def test_orphans_live_on_and_are_reaped(node):
    orphan = int(node.run(0, ["sh", "-c", "sleep 600 >/dev/null 2>&1 & echo $!"]).stdout)
    assert node.run(0, ["cut", "-d ", "-f4", f"/proc/{orphan}/stat"]).stdout == "1\n"
    node.run(0, ["sh", "-c", f"kill {orphan}"])
    eventually(lambda: node.run(0, ["test", "-e", f"/proc/{orphan}"], check=False).returncode == 1)


def test_a_draining_node_takes_no_program_and_knows_when_the_last_has_gone(node):
    runner = node.start(0, ["sh", "-c", "exec 3<&0; cat <&3 &"], **PIPES)
    assert runner.wait(PATIENCE) == 0
    node.tell("drain")
    refused = node.run(0, ["true"], check=False)
    assert refused.returncode == 125 and "draining" in refused.stderr
    assert node.census() == "occupied"
    runner.stdin.close()
    eventually(lambda: node.census() == "empty")
    eventually(lambda: not list((node.run_dir / "cgroups").iterdir()))
