"""Faults while calls count the holders on a silent node. The test carries the news of each death."""

import ast
import contextlib
import itertools
import os
import random
import select
import signal
import socket
import struct
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from random_test import SEED, STEPS, put_fault
from recording import PATIENCE, ask, members, wait_for

PUPPET = Path(__file__).resolve().parents[1] / "clients/puppet.py"
NAMES = itertools.count(0x1A0000)
FULL = 100


class Ended(Exception):
    pass


class Puppet:
    def __init__(self, run, node, cleanup):
        path = run.folder / f"p{next(NAMES):x}"
        with socket.socket(socket.AF_UNIX) as door:
            door.bind(str(path))
            door.listen()
            command = run.cluster.command(node, [sys.executable, "-S", PUPPET, path])
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL)
            cleanup.callback(process.wait, PATIENCE)
            cleanup.callback(process.kill)
            wait_for("a puppet", lambda: select.select([door], [], [], 0.01)[0] or process.poll() is not None, pause=0)
            path.unlink()
            if process.returncode is not None:
                raise Ended
            self.link = cleanup.enter_context(door.accept()[0])
        self.link.settimeout(PATIENCE)
        self.lines = cleanup.enter_context(self.link.makefile())
        self.pid = struct.unpack("iii", self.link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]

    def begin(self, line):
        with contextlib.suppress(ConnectionError):
            self.link.sendall(line.encode() + b"\n")

    def result(self):
        with contextlib.suppress(ConnectionError):
            if line := self.lines.readline():
                return ast.literal_eval(line)
        raise Ended

    def __call__(self, line):
        self.begin(line)
        return self.result()

    def kill(self):
        """Returns once its socket has closed."""
        with contextlib.suppress(ProcessLookupError):
            os.kill(self.pid, signal.SIGKILL)
        self.await_end()

    def await_end(self):
        with pytest.raises(Ended):
            self.result()

    def runs(self, line="True"):
        with contextlib.suppress(Ended):
            return self(line)
        return False


class Objects:
    """A set and a segment. Each holder takes 1 with SEM_UNDO, attaches, and has a thread asleep."""

    def __init__(self, run, maker):
        def make(call):
            key = next(NAMES)
            id = maker(call.format(key))
            listed = ask(run.cluster, 0, "objects")["objects"]
            return id, [int(name[4:]) for one in listed if one["key"] == key for name in one["chain"]]

        self.set, self.chain = make("libc.semget({}, 3, 0o1600)")
        made = (make("libc.shmget({}, 4096, 0o1600)") for _ in range(500))
        self.segment = next(id for id, chain in made if chain == self.chain)
        assert maker(f"semctl({self.set}, SETVAL, 0, {FULL})") == 0

    def hold(self, holder):
        assert holder(f"semop({self.set}, (0, -1, UNDO)), shmat({self.segment})") == (0, 0)
        holder(f"in_thread(lambda: semop({self.set}, (1, -1, 0)))")

    def questions(self):
        """Each counts the holders, of whom there are two at most."""
        needs = [f"semop({self.set}, (0, -{need}, NOWAIT), (0, {need}, 0))" for need in (FULL - 1, FULL)]
        return [
            f"{FULL} - semctl({self.set}, GETVAL)",
            f"nattch({self.segment})",
            f"[{', '.join(needs)}].count('EAGAIN')",
            f"semctl({self.set}, GETNCNT, 1)",
        ]


def await_suspicion(run, node, incarnation):
    """Until every other node, and so every home, has heard of it."""

    def trusts(other):
        with contextlib.suppress(OSError, ValueError):  # that one has crashed too
            member = members(ask(run.cluster, other, "status")).get(node)
            return member and (member["state"], member["incarnation"]) == ("up", incarnation)
        return False

    wait_for("the suspicion", lambda: not any(map(trusts, set(range(run.cluster.nodes)) - {node})))


@pytest.mark.parametrize("fault", ["crash", "cut"])
@pytest.mark.parametrize("role", ["asked", "home", "tail"])
def test_a_node_fails_during_an_inquiry(scenario, role, fault):
    run = scenario(nodes=6, config="copies = 3\n")
    with contextlib.ExitStack() as cleanup:
        objects = Objects(run, Puppet(run, 0, cleanup))
        asked = max(set(run.up) - {*objects.chain})  # no voter, if it can be helped
        asker = min(set(run.up) - {*objects.chain, asked})
        victim = {"asked": asked, "home": objects.chain[0], "tail": objects.chain[-1]}[role]
        doomed, survivor, leaver = (Puppet(run, asked, cleanup) for _ in range(3))
        witness = Puppet(run, asker, cleanup)
        assert leaver(f"semop({objects.set}, (2, 5, 0), (2, 1, UNDO))") == 0
        observers, late_observers = ({Puppet(run, asker, cleanup): each for each in objects.questions()} for _ in range(2))
        for holder in (doomed, survivor):
            objects.hold(holder)
        wait_for("two holders", lambda: all(observer(question) == 2 for observer, question in observers.items()))
        incarnation = run.incarnations()[asked]

        with run.fault("endanger", asked):
            run.cluster.drill("pause", asked)
            for puppet in (doomed, leaver):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(puppet.pid, signal.SIGKILL)  # its end is held across the fault
            for observer, question in observers.items():
                observer.begin(question)
            run.work(0.1)
            assert not select.select([doomed.link], [], [], 0)[0], "its end was seen before its undo could leave"
        with run.fault("crash" if fault == "crash" else "endanger", victim):
            run.cluster.drill(fault, victim)
        run.up.remove(victim)
        if (role, fault) != ("asked", "crash"):
            run.cluster.drill("resume", asked)
        if role == "asked":
            await_suspicion(run, asked, incarnation)
        else:
            doomed.await_end()
        for observer, question in late_observers.items():
            observer.begin(question)
        if role != "asked":
            leaver.await_end()
        assert witness(f"semctl({objects.set}, GETVAL, 2)") == 5
        counts = [observer.result() for observer in observers]
        late_counts = [observer.result() for observer in late_observers]
        run.await_expulsion(victim)
        run.restart(victim) if fault == "crash" else run.heal()
        run.rejoin(victim)

        # A busy machine may stretch the pause past the lease, and the survivor then ends with its node.
        survived = survivor.runs()
        assert not (survived and role == "asked")
        right = {1} if survived else {0} if role == "asked" else {0, 1}
        assert set(late_counts) <= right, late_counts
        # As on Linux, a call that began before anyone could see the end may count the killed process.
        by_value, attached, by_two_takes, asleep = counts
        assert {by_value, asleep} <= right | {2}, counts
        assert attached in (right if role == "asked" else right | {2}), counts  # it needs that node's word
        assert min(right) <= by_two_takes <= 2, counts  # an expulsion can come between the two
        assert [observer(question) for observer, question in observers.items()] == [int(survived)] * 4
        assert witness(f"semctl({objects.set}, GETVAL, 2)") == 5
    run.verdict()


def watch_holders(run, objects, draw, done):
    """Starts, counts and kills one holder after another. Returns how many deaths were checked."""
    deaths = 0
    while not done.is_set():
        with contextlib.ExitStack() as cleanup, contextlib.suppress(Ended):
            here, there = draw.sample(range(run.cluster.nodes), 2)
            neighbour, holder, observer = (Puppet(run, node, cleanup) for node in (here, here, there))
            try:
                agent = int((run.cluster.directory / f"node{here}/agent.pid").read_text().split()[0])
                incarnation = members(ask(run.cluster, here, "status"))[here]["incarnation"]
            except (OSError, ValueError, LookupError):  # it has crashed already
                continue
            with contextlib.suppress(Ended):  # after a crash too, this holder must end before the next begins
                objects.hold(holder)
                for _ in range(draw.randrange(100)):
                    question = draw.choice(objects.questions()[:3])
                    count = observer(question)
                    assert holder("True") and count == 1, question
            holder.kill()
            # The observer asks first, since a call from the holder's node would give a late undo time to arrive.
            if late := [question for question in draw.sample(objects.questions(), 4) if observer(question) != 0]:
                # Its machine must have lost power, and not yet have been suspected.
                assert not neighbour.runs(f"semctl({objects.set}, GETVAL) >= 0"), late
                await_suspicion(run, here, incarnation)
                assert not Path(f"/proc/{agent}/exe").exists(), late
                assert not any(map(observer, objects.questions()))
            deaths += 1
    return deaths


def test_holders_die_under_random_faults(scenario):
    draw = random.Random(SEED)
    run = scenario()
    with contextlib.ExitStack() as cleanup:
        maker = Puppet(run, 0, cleanup)
        watched = [Objects(run, maker) for _ in range(4)]
    done = threading.Event()
    with ThreadPoolExecutor(len(watched)) as pool:
        watchers = [pool.submit(watch_holders, run, objects, random.Random(draw.random()), done) for objects in watched]
        try:
            for _ in range(STEPS):
                run.work(draw.uniform(0.5, 1.5))
                put_fault(run, draw)
        finally:
            done.set()
    deaths = sum(watcher.result() for watcher in watchers)
    print(f"{deaths} deaths were checked")
    assert deaths > 0
    run.verdict()
