"""A signal that a traced sleeper ignores parks its call for a moment. These tests prolong that by stopping the tracer."""

import contextlib
import os
import select
import signal
import subprocess
import time
from pathlib import Path

import pytest
from localcluster import BIN, eventually
from support import program_of, state
from test_ends import OBSERVER, VICTIM, machines, taking, world  # noqa: F401 (fixtures)

pytestmark = pytest.mark.parametrize("machines", ["long lease"], indirect=True)


class Sleeper:
    def __init__(self, world, kind, id):
        self.world, self.id = world, id
        self.runner = world.machines.start(VICTIM, [BIN.parent / "tests/clients/parked-static", kind, str(id)], stdout=subprocess.PIPE)
        self.host_pid = program_of(self.runner)
        self.pid = eventually(self.at_home)[0]["pid"]

    def at_home(self):
        objects = self.world.machines.ask_agent(OBSERVER, "objects")["objects"]
        pid = int(self.status("NSpid")[-1])
        return [sleeper for found in objects for sleeper in found.get("sleepers", []) if sleeper["pid"] == pid]

    def status(self, label):
        return Path(f"/proc/{self.host_pid}/status").read_text().split(f"{label}:")[1].splitlines()[0].split()

    @contextlib.contextmanager
    def parked(self):
        tracer = int(self.status("TracerPid")[0])
        assert tracer > 0
        os.kill(tracer, signal.SIGSTOP)
        try:
            eventually(lambda: state(tracer) == "T", pause=0.001)
            os.kill(self.host_pid, signal.SIGWINCH)
            eventually(lambda: state(self.host_pid) == "t", pause=0.001)
            yield
        finally:
            os.kill(tracer, signal.SIGCONT)

    def result(self):
        return self.runner.communicate(timeout=60)[0].strip()


@pytest.fixture
def sleep_in(world):
    with contextlib.ExitStack() as cleanup:

        def start(kind, id):
            sleeper = Sleeper(world, kind, id)
            cleanup.callback(sleeper.runner.kill)
            return sleeper

        yield start


def line_up(world, sleep_in, kind):
    """Returns the first sleeper and the call that serves one. The victim is the second."""
    take, give, _ = taking(world, kind)
    first = sleep_in(kind, int(take.split("(")[1].rstrip(", )")))
    world.victim.begin(take)
    world.settle(world.victim)
    return first, give


def offer(world, give):
    """Until the offer has reached the sleeper's node. The call that made it may still wait."""
    giver = world.observer
    giver.begin(give)
    in_ioctl = lambda: Path(f"/proc/{giver.host_pid}/syscall").read_text().startswith("16 ")  # noqa: E731
    eventually(lambda: in_ioctl() or select.select([giver.link], [], [], 0)[0], pause=0.001)
    for node in OBSERVER, VICTIM:
        world.machines.ask_agent(node, "objects")


@pytest.mark.parametrize("kind, counted, seconds", [("value", False, 0), ("value", True, 0), ("message", False, 0), ("value", True, 1.5)])
def test_it_keeps_its_turn(world, sleep_in, kind, counted, seconds):
    first, give = line_up(world, sleep_in, kind)
    if counted:
        assert world.observer(f"semctl({first.id}, GETNCNT)") == 2
    with first.parked():
        time.sleep(seconds)  # as on a crowded machine
        offer(world, give)
        assert first.at_home()
    assert (first.result(), world.observer.result()) == ("done", 0)
    world.settle(world.victim)


def test_it_keeps_its_turn_through_a_kill_that_it_ignores(world, sleep_in):
    first, give = line_up(world, sleep_in, "value")
    with first.parked():
        world.observer.begin(f"os.kill({first.pid}, {int(signal.SIGHUP)})")
        eventually(lambda: int(first.status("ShdPnd")[0], 16) >> signal.SIGHUP - 1 & 1, pause=0.001)
        world.machines.ask_agent(VICTIM, "objects")
        assert first.at_home()
    assert (world.observer.result(), world.observer(give), first.result()) == (None, 0, "done")


def test_it_sees_a_removal(world, sleep_in):
    sleeper = sleep_in("value", world.set(0))
    with sleeper.parked():
        assert world.victim(f"semctl({sleeper.id}, RMID)") == 0
    assert sleeper.result() == "EIDRM"


def test_it_sees_a_zero_before_a_removal(world, sleep_in):
    sleeper = sleep_in("zero", world.set(1))
    with sleeper.parked():
        assert world.victim(f"semop({sleeper.id}, (0, -1, 0)), semctl({sleeper.id}, RMID)") == (0, 0)
    assert sleeper.result() == "done"


@pytest.mark.parametrize("number", [signal.SIGUSR1, signal.SIGUSR2, signal.SIGALRM, signal.SIGSTOP, signal.SIGKILL], ids=lambda number: number.name)
def test_its_turn_passes_on_if_its_thread_goes_elsewhere(world, sleep_in, number):
    first, give = line_up(world, sleep_in, "value")
    assert world.observer(f"semctl({first.id}, GETNCNT)") == 2
    with first.parked():
        os.kill(first.host_pid, number)
        offer(world, give)
    assert (world.victim.result(), world.observer.result()) == (0, 0)
    if number in (signal.SIGUSR1, signal.SIGSTOP):
        if number == signal.SIGSTOP:
            os.kill(first.host_pid, signal.SIGCONT)
        assert first.result() == "EINTR"
