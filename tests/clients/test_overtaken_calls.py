"""Timers, signals and deaths that come while a call is on a slow path."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from localcluster import BIN, eventually
from support import configured, program_of, set_clock, state
from test_ends import NO_RELIEF, VICTIM, World, needs_a_brief_cut, taking, world  # noqa: F401 (a fixture)
from test_held_calls import cut_off_in
from weather import Weather

CALLER = BIN.parent / "tests/clients/timed-caller"


@pytest.fixture
def machines(tmp_path):
    with configured(tmp_path, 4, NO_RELIEF + "lease_ms = 10000\n") as cluster:
        yield cluster


@contextlib.contextmanager
def stalled(world):
    world.machines.drill("pause", VICTIM)
    try:
        yield
    finally:
        world.machines.drill("resume", VICTIM)


def await_waking(puppet):
    """Until a signalled thread has run, as it must on Linux too. By then it may have ended."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        eventually(lambda: state(puppet.host_pid) not in ("R", "S"), pause=0.001)


def sending_late(world, milliseconds):
    return Weather(world.machines, "--delay-ms", milliseconds, source=f"127.1.0.{100 + VICTIM}")


@pytest.mark.parametrize("linking", ["", "-static"])
def test_a_call_that_has_taken_effect_returns_before_its_timer_fires(world, linking):
    queue, counter = world.make("libc.msgget({key}, 0o1600)"), world.set(0)
    world.observer(f"[msgsnd({queue}) for _ in range(9)]")
    total = f"queued({queue}) + semctl({counter}, GETVAL)"
    with sending_late(world, 40):
        for call, id, milliseconds in ("receive", queue, 20), ("receive", queue, 60), ("send", queue, 60), ("post", counter, 30):
            for timer in "alarm", "posix":
                before = world.observer(total)
                returned = int(world.machines.run(VICTIM, [f"{CALLER}{linking}", call, timer, id, milliseconds]).stdout)
                assert abs(world.observer(total) - before) == returned, (call, timer, milliseconds)
        assert world.machines.run(VICTIM, [f"{CALLER}{linking}", "loop", "alarm", counter, 30], timeout=20).stdout == "0\n"


@pytest.mark.parametrize("number", [signal.SIGUSR1, signal.SIGKILL], ids=["handled", "fatal"])
@pytest.mark.parametrize("kind", ["value", "room"])
def test_a_signalled_call_leaves_what_comes_later_on_a_slow_network(world, kind, number):
    signal_on_the_way(world, kind, number)


def signal_on_the_way(world, kind, number, lead=None):
    take, give, left = taking(world, "value")
    if kind == "room":
        id = world.make("libc.msgget({key}, 0o1600)")
        take, give, left = f"msgsnd({id}, 1, 8192)", f"msgrcv({id}) - 8192", f"queued({id}) - 1"
        world.observer(f"{take}, {take}")
    world.victim(f"leave_on({int(signal.SIGUSR1)})")
    with sending_late(world, 60 if lead is None else 300):
        for _ in range(3):  # so that its node expects calls to be slow
            world.victim(f"{give}, {take}")
        if lead is not None:
            set_clock(world.machines, VICTIM, f"+{lead}")
        world.victim.begin(take)
        world.victim.await_call()
        world.machines.ask_agent(VICTIM, "activity")
        world.victim.signal(number)
        await_waking(world.victim)
        assert (world.observer(give), world.victim.result()) == (0, "ended")
    assert world.observer(left) == 0


@pytest.mark.parametrize("kind", ["message", "value"])
@pytest.mark.parametrize("fault", ["sends late", "stalls"])
def test_a_sleeper_that_has_just_died_takes_nothing(world, kind, fault):
    take, give, left = taking(world, kind)
    world.victim.begin(take)
    world.settle(world.victim)
    with sending_late(world, 150) if fault == "sends late" else stalled(world):
        world.victim.signal(signal.SIGKILL)
        await_waking(world.victim)
        world.observer(give)
    assert (world.victim.result(), world.observer(left)) == ("ended", 0)


@pytest.mark.parametrize("kind", ["message", "value"])
@pytest.mark.parametrize("past", ["on its way", "passed over"])
def test_a_caller_that_died_in_a_cut_takes_nothing(world, kind, past):
    take, give, left = taking(world, kind)
    try:
        if past == "on its way":
            cut_off_in(world, take)
        else:
            world.victim.begin(take)
            world.settle(world.victim)
            world.machines.drill("cut", VICTIM)
            assert world.observer(give) == world.observer(left) == 0
        world.victim.signal(signal.SIGKILL)
        await_waking(world.victim)
        assert world.observer(give) == 0
    finally:
        world.machines.drill("heal")
    assert (world.victim.result(), world.observer(left)) == ("ended", 0)


def test_a_counted_sleeper_takes_nothing_after_its_handler(world):
    id = world.set(0)
    world.victim(f"libc.signal({int(signal.SIGUSR1)}, libc.getpid)")
    world.victim.begin(f"semop({id}, (0, -1, 0))")
    world.count(id)
    with stalled(world):
        world.victim.signal(signal.SIGUSR1)
        await_waking(world.victim)
        world.observer.begin(f"semop({id}, (0, 1, 0))")
    assert (world.victim.result(), world.observer.result(), world.observer(f"semctl({id}, GETVAL)")) == ("EINTR", 0, 1)


@contextlib.contextmanager
def own_clocks(folder, monkeypatch, kind=World, nodes=4, *options):
    """A world in which each agent adds the file `clock` of its own folder to its wall clock."""
    monkeypatch.setenv("LD_PRELOAD", str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))))
    for name, value in ("TIMESTAMP_FILE", "clock"), ("NO_CACHE", "1"), ("DONT_FAKE_MONOTONIC", "1"):
        monkeypatch.setenv(f"FAKETIME_{name}", value)
    with configured(folder, nodes, "lease_ms = 60000\n", *options) as cluster:
        monkeypatch.delenv("LD_PRELOAD")
        yield kind(cluster, folder)


def test_a_jump_of_the_clocks_gives_a_dead_sleeper_nothing(tmp_path, monkeypatch):
    with own_clocks(tmp_path, monkeypatch) as world:
        take, give, left = taking(world, "message")
        world.victim.begin(take)
        world.settle(world.victim)
        world.machines.drill("cut", VICTIM)
        try:
            world.victim.kill_unseen()
            time.sleep(0.1)
            assert world.observer(give) == 0
            for node in range(4):
                set_clock(world.machines, node, "+9")
        finally:
            world.machines.drill("heal")
        assert (world.victim.result(), world.observer(left)) == ("ended", 0)


@pytest.mark.parametrize("linking", ["", "-static"])
def test_two_timers_that_share_a_signal_are_each_handled_once(world, linking):
    counter = world.set(0)
    with sending_late(world, 40):
        assert world.machines.run(VICTIM, [f"{CALLER}{linking}", "both", "posix", counter, 0]).stdout == "11\n"


@pytest.mark.parametrize("timer", ["alarm", "posix"])
def test_a_call_does_not_wait_for_a_timer_that_was_set_anew(world, timer):
    def posts(counter):
        world.machines.run(VICTIM, [CALLER, "again", timer, counter, 30])
        return world.observer(f"semctl({counter}, GETVAL)")

    counters = [world.set(0) for _ in range(3)]  # a thread that loses its core can miss a post, on Linux too
    with sending_late(world, 40):
        assert 2 in map(posts, counters)


@pytest.mark.parametrize("linking", ["", "-static"])
@pytest.mark.parametrize("way, expected", [("held", "1\n"), ("mixed", "2\n")])
def test_a_timer_that_fires_after_the_answer_is_put_off_and_no_other_signal(world, linking, way, expected):
    counter = world.set(0)
    for timer in "alarm", "posix":
        runner = world.machines.start(VICTIM, [f"{CALLER}{linking}", way, timer, counter, 0], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert runner.stdout.readline() == "calling\n"
        pid = program_of(runner)
        world.machines.drill("cut", VICTIM)
        try:
            runner.stdin.close()
            eventually(lambda: Path(f"/proc/{pid}/syscall").read_text().startswith("16 "))  # ioctl
            world.machines.ask_agent(VICTIM, "activity")
            time.sleep(0.05)  # so that the timer is put off for as long as it can be
            os.kill(pid, signal.SIGUSR1)
        finally:
            world.machines.drill("heal")
        assert (runner.stdout.read(), runner.wait()) == (expected, 0)


def test_a_guarded_handler_reads_back_with_its_own_flags(world):
    assert world.machines.run(VICTIM, [CALLER, "flags", "alarm", 0, 0]).stdout == "1\n"


@pytest.mark.parametrize("kind", ["message", "value"])
def test_a_sleeper_that_was_stopped_in_a_cut_takes_nothing_later(world, kind):
    take, give, left = taking(world, kind)
    world.victim(f"libc.signal({int(signal.SIGUSR1)}, libc.getuid)")
    world.victim.begin(take)
    world.settle(world.victim)
    world.machines.drill("cut", VICTIM)
    try:
        world.victim.signal(signal.SIGSTOP)
        await_waking(world.victim)
        assert world.observer(give) == 0
    finally:
        world.machines.drill("heal")
    world.victim.await_stop()
    assert world.observer(left) == 0
    world.victim.signal(signal.SIGUSR1)
    world.victim.signal(signal.SIGCONT)
    assert world.victim.result() == "EINTR"


def test_a_semop_that_was_stopped_just_before_a_post_leaves_it_until_it_continues(world):
    take, give, left = taking(world, "value")
    world.victim.begin(take)
    world.settle(world.victim)
    world.machines.drill("cut", VICTIM)
    try:
        world.victim.signal(signal.SIGSTOP)
        await_waking(world.victim)
        world.observer(give)
    finally:
        world.machines.drill("heal")
    world.victim.await_stop()
    assert (world.observer(left), world.observer(give)) == (0, 0)
    world.victim.signal(signal.SIGCONT)
    assert (world.victim.result(), world.observer(left)) in [("EINTR", 0), (0, "EAGAIN")]


def test_a_semop_that_was_stopped_just_after_a_post_succeeds(world):
    take, give, _ = taking(world, "value")
    world.victim.begin(take)
    world.settle(world.victim)
    with stalled(world):
        eventually(lambda: world.machines.ask_agent(0, "status")["nodes"][VICTIM]["state"] == "suspected")
        assert world.observer(give) == 0
        world.victim.signal(signal.SIGSTOP)
        await_waking(world.victim)
    world.victim.await_stop()
    world.victim.signal(signal.SIGCONT)
    assert world.victim.result() == 0


@pytest.mark.parametrize("kind, number", [("value", signal.SIGKILL), ("room", signal.SIGUSR1)])
def test_a_signalled_call_leaves_what_comes_later_though_its_clock_is_ahead(tmp_path, monkeypatch, kind, number):
    with own_clocks(tmp_path, monkeypatch) as world:
        signal_on_the_way(world, kind, number, lead=0.5)


@pytest.mark.parametrize("kind", ["message", "value"])
def test_a_killed_sleeper_takes_nothing_later_though_its_clock_is_ahead(tmp_path, monkeypatch, kind):
    with own_clocks(tmp_path, monkeypatch) as world:
        take, give, left = taking(world, kind)
        with sending_late(world, 100):
            for _ in range(4):  # so that its node expects calls to be slow
                world.victim(f"{give}, {take}")
            set_clock(world.machines, VICTIM, "+0.15")
            world.victim.begin(take)
            world.settle(world.victim)
            world.machines.ask_agent(VICTIM, "activity")
            world.victim.kill_unseen()
            await_waking(world.victim)
            world.observer(give)
            world.victim.result()
        assert world.observer(left) == 0


@pytest.mark.parametrize("kind", ["message", "value"])
@needs_a_brief_cut
def test_a_handler_that_ends_a_sleeper_takes_nothing_back(world, kind):
    take, give, left = taking(world, kind)
    world.victim(f"leave_on({int(signal.SIGUSR1)})")
    world.victim.begin(take)
    world.settle(world.victim)
    with world.slow(seconds=0.03):
        assert world.observer(give) == 0
        world.victim.signal(signal.SIGUSR1)
    assert world.victim.result() in ("ended", 0, 4)
    assert world.observer(left) in ("EAGAIN", True)
