"""Threads asleep on a futex in a segment."""

import errno
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from localcluster import BIN, BareKernel, LocalCluster, eventually
from puppet import KEY, Puppet, host_pid
from test_releases import has_answered

SA_RESTART = 0x10000000


@pytest.fixture(params=[0, 1], ids=["libc", "inline"])
def waiter(request):
    """Makes a puppet whose futex waits go through libc's syscall(), or come from its own code."""

    def make(machines, node):
        puppet = Puppet(machines, node)
        puppet.ask("wait-inline", 0, request.param)
        return puppet

    return make


def process_of(puppet):
    return Path(f"/proc/{host_pid(puppet.process, BIN / 'memory_puppet')}")


def sleeps(puppet):
    """How often the puppet has gone to sleep: each page that it lost and took back would add to it."""
    status = (process_of(puppet) / "status").read_text()
    return int(status.split("\nvoluntary_ctxt_switches:")[1].split()[0])


def undisturbed_for_a_second(sleepers):
    before = [sleeps(sleeper) for sleeper in sleepers]
    time.sleep(1)
    return before == [sleeps(sleeper) for sleeper in sleepers]


def test_idle_sleepers_stay_asleep_and_all_wake(cluster):
    sleepers = [Puppet(cluster, node) for node in range(4)]
    waker = Puppet(cluster, 4)
    for sleeper in sleepers:
        sleeper.tell("sleep-while", 0, 0)
    eventually(lambda: undisturbed_for_a_second(sleepers))
    assert waker.ask("store", 0, 7) == 7
    assert [sleeper.answer() for sleeper in sleepers] == [7] * 4


def test_a_wake_outlasts_a_sleeper_on_a_dead_machine(cluster):
    living, dead, waker = (Puppet(cluster, node) for node in (1, 4, 0))
    for sleeper in (living, dead):
        assert sleeper.ask("load", 0) == 0
        sleeper.tell("wait-once", 0, 0)
    eventually(lambda: undisturbed_for_a_second([living, dead]))
    cluster.drill("crash", 4)
    eventually(lambda: waker.ask("wake", 0, 2) == 1)
    assert living.answer() == 0
    assert waker.ask("wake", 0, 2) == 0


@pytest.mark.parametrize("change", ["move-second-view", "detach-second-view", "detach-both-views"])
@pytest.mark.parametrize(("machines", "through_libc"), [(BareKernel, False), (LocalCluster, False), (LocalCluster, True)])
def test_a_sleeper_wakes_after_its_attachment_has_gone(machines, through_libc, change):
    with machines(3) as made:
        sleeper, waker = Puppet(made, 0), Puppet(made, 1)
        sleeper.leave_a_thread_asleep(through_libc)
        assert sleeper.ask(change, 0) == 0
        assert waker.ask("store", 1, 1) == 1
        assert waker.ask("load", 0) == 0
        time.sleep(0.3)  # for the agent to forget what it no longer finds
        assert waker.ask("store", 0, 1) == 1
        waker.ask("wake", 0, 1)
        assert sleeper.answer() == 0


@pytest.mark.parametrize("value", [0, 7])
def test_futex_calls_put_no_page_at_risk(waiting, waiter, value):
    owner, dozer, sleeper, waker = (waiter(waiting, node) for node in (0, 4, 4, 4))
    assert [owner.ask("store", page, value) for page in range(3)] == [value] * 3
    dozer.tell("doze-while", 0, value)
    sleeper.tell("wait-once", 1, value)
    eventually(lambda: undisturbed_for_a_second([sleeper]))
    assert owner.ask("wake", 1, 1) == 1
    assert sleeper.answer() == 0
    assert waker.ask("wake", 2, 1) == 0
    assert waiting.ask_agent(4, "activity")["counters"]["pages_saved"] == 0
    waiting.drill("crash", 4)
    assert [owner.ask("store", page, 8) for page in range(3)] == [8] * 3


def test_a_sleeper_wakes_when_its_word_changes(cluster, waiter):
    sleeper, writer = waiter(cluster, 1), Puppet(cluster, 0)
    for value in (0, 7):
        sleeper.tell("wait-once", 0, value)
        eventually(lambda: undisturbed_for_a_second([sleeper]))
        assert writer.ask("store", 0, value + 7) == value + 7
        assert sleeper.answer() == 0


@pytest.mark.parametrize("bits", [0, 1])
@pytest.mark.parametrize("machines", [BareKernel, LocalCluster])
def test_a_wait_for_zero_does_not_sleep_on_a_word_that_is_elsewhere(machines, waiter, bits):
    with machines(3) as made:
        sleeper, writer = waiter(made, 0), Puppet(made, 1)
        assert sleeper.ask("wait-bits", 0, bits) == bits
        assert sleeper.ask("wait-across-handler", 0, 0) == 1
        for value in range(1, 4):  # the agent fetches the page again until it misses the sleeper
            assert writer.ask("store", 0, value) == value
            time.sleep(0.3)
        assert sleeper.ask("go-on", 0) == -errno.EAGAIN


@pytest.mark.parametrize("machines", [BareKernel, LocalCluster])
def test_any_handler_ends_a_timed_wait(machines, waiter):
    with machines(3) as made:
        sleeper = waiter(made, 0)
        assert [sleeper.ask("wait-a-minute", 0, flags) for flags in (0, SA_RESTART)] == [-errno.EINTR] * 2


def test_a_handler_ends_a_wait_whose_page_is_still_being_fetched(cluster, waiter):
    sleeper, holder = waiter(cluster, 0), Puppet(cluster, 1)
    assert holder.ask("lend", 0) == 1
    assert holder.ask("store", 0, 7) == 7
    sleeper.tell("wait-for-signal", 0, 7)
    eventually(lambda: "another machine waits" in holder.errors())
    os.kill(int(process_of(sleeper).name), signal.SIGUSR1)
    assert holder.ask("take-back", 0) == 0
    assert sleeper.answer() == -errno.EINTR


def test_jumps_out_of_a_wait_pile_up_no_mappings(cluster, waiter):
    sleeper = waiter(cluster, 0)
    counts = set()
    for _ in range(5):
        sleeper.tell("wait-once", 0, 0)
        eventually(lambda: "futex" in (process_of(sleeper) / "wchan").read_text())
        os.kill(int(process_of(sleeper).name), signal.SIGBUS)
        assert sleeper.answer() == -signal.SIGBUS
        counts.add((process_of(sleeper) / "maps").read_text().count("/SYSV"))
    assert len(counts) == 1


@pytest.mark.parametrize(("call", "pages"), [("wait-beside-hole", 1), ("vmsplice-beside-hole", 2)])
def test_a_blocked_call_takes_no_address_that_the_program_has_freed(cluster, call, pages):
    assert Puppet(cluster, 0).ask(call, 0, pages) == 1


@pytest.mark.parametrize("call", ["sleep-once", "wait-for-bit"])
def test_an_inline_futex_wait_puts_no_page_at_risk(cluster, call):
    owner, sleeper = Puppet(cluster, 0), Puppet(cluster, 4)
    assert owner.ask("store", 0, 7) == 7
    assert sleeper.ask(call, 0, 0) == -errno.EAGAIN
    assert owner.ask("load", 0) == 7
    assert cluster.ask_agent(4, "activity")["counters"]["pages_saved"] == 0


def test_waits_for_bits_put_no_page_at_risk(cluster, waiter):
    owner, sleeper = Puppet(cluster, 0), waiter(cluster, 4)
    assert sleeper.ask("wait-bits", 0, 1) == 1
    assert owner.ask("store", 0, 0) == 0
    sleeper.tell("wait-once", 0, 0)
    eventually(lambda: "futex" in (process_of(sleeper) / "wchan").read_text())
    assert owner.ask("wake-bits", 0, 2) == 0
    eventually(lambda: owner.ask("wake-bits", 0, 1) == 1)
    assert sleeper.answer() == 0
    assert sleeper.ask("wait-a-minute", 0, SA_RESTART) == -errno.EINTR
    sleeper.tell("doze-while", 0, 0)
    assert owner.ask("store", 0, 7) == 7
    assert sleeper.answer() == 7
    assert cluster.ask_agent(4, "activity")["counters"]["pages_saved"] == 0


@pytest.mark.parametrize(("call", "value", "bits"), [("wait-a-minute", SA_RESTART, 0), ("wait-across-handler", 0, 1)])
def test_a_wait_beside_a_restarting_handler_puts_no_page_at_risk(cluster, call, value, bits):
    owner, sleeper = Puppet(cluster, 0), Puppet(cluster, 4)
    assert owner.ask("store", 0, 7) == 7
    sleeper.ask("wait-bits", 0, bits)
    if sleeper.ask(call, 0, value) == 1:  # the handler has run first
        sleeper.ask("go-on", 0)
    assert owner.ask("load", 0) == 7
    assert cluster.ask_agent(4, "activity")["counters"]["pages_saved"] == 0


def test_a_wait_for_bits_beside_both_kinds_of_handler_ends_as_each_says_and_puts_no_page_at_risk(cluster):
    owner, sleeper = Puppet(cluster, 0), Puppet(cluster, 4)
    assert owner.ask("store", 0, 0) == 0
    assert sleeper.ask("wait-bits", 0, 1) == 1
    assert sleeper.ask("handle-signal", 0) == 0
    assert sleeper.ask("wait-across-handler", 0, 0) == 1
    sleeper.tell("go-on", 0)
    eventually(lambda: "futex" in (process_of(sleeper) / "wchan").read_text())
    eventually(lambda: os.kill(int(process_of(sleeper).name), signal.SIGUSR1) or has_answered(sleeper))
    assert sleeper.answer() == -errno.EINTR
    assert owner.ask("store", 0, 7) == 7
    assert cluster.ask_agent(4, "activity")["counters"]["pages_saved"] == 0


def test_an_inline_wait_in_a_sandbox_puts_no_page_at_risk(cluster):
    owner, sleeper = Puppet(cluster, 0), Puppet(cluster, 4)
    owner.ask("store", 0, 7)
    sleeper.ask("sandbox", 0)
    sleeper.ask("sleep-once", 0, 0)
    owner.ask("load", 0)
    assert cluster.ask_agent(4, "activity")["counters"]["pages_saved"] == 0


def test_a_wake_does_not_wait_for_a_silent_node_to_be_expelled(tmp_path):
    (tmp_path / "config.toml").write_text("lease_ms = 300000\n")
    with LocalCluster(5, ["--config", tmp_path / "config.toml"]) as cluster:
        _, sleeper, waker = (Puppet(cluster, node) for node in (4, 1, 0))
        sleeper.leave_a_thread_asleep()
        cluster.drill("crash", 4)
        assert waker.ask("wake", 0, 2) == 1
        assert sleeper.answer() == 0


def test_a_timed_lock_whose_page_is_lost_meanwhile_times_out(waiting):
    """It waits for a mutex that it holds itself, which no wake-up can end."""
    script = f"""import ctypes, os, re, struct, threading, time
libc = ctypes.CDLL(None)
libc.shmat.restype = ctypes.c_size_t
mutex = ctypes.c_size_t(libc.shmat(libc.shmget({KEY}, 0, 0), None, 0) + 4096 + 2048)
def report_sleep():
    while not re.match("202 0x[0-9a-f]*800 ", open("/proc/self/syscall").read()):
        time.sleep(0.01)
    print("asleep", flush=True)
threading.Thread(target=report_sleep).start()
libc.pthread_mutex_lock(mutex)
os._exit(libc.pthread_mutex_timedlock(mutex, struct.pack("ll", int(time.time()) + 2, 0)))"""
    writer = Puppet(waiting, 4)
    with waiting.start(0, [sys.executable, "-c", script], stdout=subprocess.PIPE) as waiter:
        waiter.stdout.readline()
        assert writer.ask("churn", 1, 42) == 42
        waiting.drill("crash", 4)
        assert waiter.wait() == errno.ETIMEDOUT


CROWD = """import ctypes, sys, threading
libc = ctypes.CDLL(None)
libc.shmat.restype = ctypes.c_size_t
words = libc.shmat(libc.shmget(77, 4096, 0o1600), None, 0)
count = int(sys.argv[1])
start, results = threading.Barrier(count + 1), []
def call(index):
    start.wait()
    results.append(libc.syscall(202, ctypes.c_size_t(words + 4 * index), 1, 1))  # FUTEX_WAKE
threads = [threading.Thread(target=call, args=[index]) for index in range(count)]
for thread in threads:
    thread.start()
print("ready", flush=True)
sys.stdin.readline()
start.wait()
for thread in threads:
    thread.join()
print(set(results))"""


def test_a_burst_of_wakes_does_not_stall_a_node_with_many_threads():
    """Node 2's threads never start, and so sleep outside the segment. Each wake must look at them all."""
    with LocalCluster(3) as made:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        idlers = made.start(2, [sys.executable, "-c", CROWD, 900], **pipes)
        wakers = made.start(1, [sys.executable, "-c", CROWD, 500], **pipes)
        assert idlers.stdout.readline() == wakers.stdout.readline() == "ready\n"
        assert wakers.communicate("\n")[0] == "{0}\n"
        made.run(2, ["ipcs"])
        assert idlers.poll() is None
        assert "frozen" not in (made.directory / "node2/log").read_text()
