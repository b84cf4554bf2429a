"""Deaths and stops whose news takes a route outside Keyspan: this test, which is on no node.

The victim's node is cut off for a moment, so that news which comes too early overtakes whatever that node has to say.
"""

import ast
import contextlib
import functools
import itertools
import os
import select
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest
from localcluster import BareKernel, LocalCluster, eventually
from support import PairedCluster, log, runs_no_further, state

VICTIM, OBSERVER = 3, 0
KEYS = itertools.count(1)
HOLD = "(0, -1, UNDO)"
SUSPECTED = 0.8  # seconds of silence
WHY_IT_WAITS = "its end waits for a node that does not answer"

# A few brief cuts in a row are a lossy link. The council would take the victim's shards, and later give it others,
# beneath tests that choose objects by their chains.
NO_RELIEF = "relieve_slow_nodes = false\n"


class Puppet:
    def __init__(self, machines, node, folder):
        path = folder / f"puppet{next(KEYS)}"
        self.errors = path.with_suffix(".errors")
        with socket.socket(socket.AF_UNIX) as door, self.errors.open("w") as errors:
            door.bind(str(path))
            door.listen()
            door.settimeout(60)
            program = [sys.executable, Path(__file__).with_name("puppet.py"), path]
            self.runner = machines.start(node, program, stdin=subprocess.DEVNULL, stderr=errors)
            self.link = door.accept()[0]
        self.link.settimeout(60)
        self.lines = self.link.makefile()
        self.host_pid = struct.unpack("iii", self.link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
        self.pidfd = os.pidfd_open(self.host_pid)
        self.pid = self("(semctl(0x7fff0000, GETVAL), os.getpid())[1]")

    def begin(self, line):
        self.link.sendall(line.encode() + b"\n")

    def result(self):
        line = self.lines.readline()
        return ast.literal_eval(line) if line else "ended"

    def __call__(self, line):
        self.begin(line)
        return self.result()

    def signal(self, number):
        signal.pidfd_send_signal(self.pidfd, number)

    def kill(self):
        self.signal(signal.SIGKILL)
        assert self.result() == "ended"

    def kill_unseen(self):
        """For a process whose end must wait for a node that is silent."""
        self.signal(signal.SIGKILL)
        eventually(lambda: runs_no_further(self.host_pid))

    def is_seen_to_end(self, patience=0):
        return bool(select.select([self.link, self.pidfd], [], [], patience)[0])

    def await_stop(self):
        eventually(lambda: ") T " in Path(f"/proc/{self.host_pid}/stat").read_text(), pause=0.001)

    def stop(self):
        self.signal(signal.SIGSTOP)
        self.await_stop()

    def is_about_to_handle(self, number):
        """Whether a signal that was sent to the process has neither been taken nor interrupted a held call."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            status = Path(f"/proc/{self.host_pid}/status").read_text()
            return "State:\tD" not in status and int(status.split("ShdPnd:")[1].split()[0], 16) >> number - 1 & 1
        return False

    @contextlib.contextmanager
    def frozen(self):
        """In a cgroup below its own, as a scheduler suspends a job."""
        mounts = (line.split() for line in Path("/proc/mounts").read_text().splitlines())
        root = next(words[1] for words in mounts if words[2] == "cgroup2")
        own = Path(root + Path(f"/proc/{self.host_pid}/cgroup").read_text().split("0::")[1].strip())
        job = own / f"suspended{self.host_pid}"
        job.mkdir()
        try:
            (job / "cgroup.procs").write_text(str(self.host_pid))
            (job / "cgroup.freeze").write_text("1")
            eventually(lambda: "frozen 1" in (job / "cgroup.events").read_text(), pause=0)
            yield
        finally:
            (own / "cgroup.procs").write_text(str(self.host_pid))
            job.rmdir()

    @contextlib.contextmanager
    def frozen_by_v1(self):
        mounts = (line.split() for line in Path("/proc/mounts").read_text().splitlines())
        root = next((words[1] for words in mounts if words[2] == "cgroup" and "freezer" in words[3]), None)
        if root is None:
            pytest.skip("this machine has no freezer of cgroup v1")
        own = Path(root + Path(f"/proc/{self.host_pid}/cgroup").read_text().split("freezer:")[1].split()[0])
        job = own / f"suspended{self.host_pid}"
        job.mkdir()
        try:
            (job / "cgroup.procs").write_text(str(self.host_pid))
            (job / "freezer.state").write_text("FROZEN")
            eventually(lambda: "FROZEN" in (job / "freezer.state").read_text(), pause=0)
            yield
        finally:
            (own / "cgroup.procs").write_text(str(self.host_pid))
            job.rmdir()

    def await_call(self):
        """Until some thread sleeps in semop or msgrcv, or in the shim's ioctl."""
        threads = Path(f"/proc/{self.host_pid}/task")
        numbers = {"70", "220", "16"}
        eventually(lambda: any(f.read_text().split()[0] in numbers for f in threads.glob("*/syscall")), pause=0.001)


class World:
    def __init__(self, machines, folder):
        self.machines, self.folder, self.puppets = machines, folder, []
        self.is_cluster = isinstance(machines, LocalCluster)
        self.observer, self.victim = self.spawn(OBSERVER), self.spawn(VICTIM)

    def spawn(self, node):
        self.puppets.append(Puppet(self.machines, node, self.folder))
        return self.puppets[-1]

    def make(self, call, apart=(VICTIM,)):
        """An object of which the victim's node holds no copy, or everyone would wait for that node."""
        while True:
            key = next(KEYS)
            id = self.observer(call.format(key=key))
            objects = self.machines.ask_agent(OBSERVER, "objects")["objects"] if self.is_cluster else []
            if all(f"node{n}" not in found["chain"] for n in apart for found in objects if found["key"] == key):
                return id

    def set(self, *values):
        id = self.make(f"libc.semget({{key}}, {len(values)}, 0o1600)")
        for number, value in enumerate(values):
            assert self.observer(f"semctl({id}, SETVAL, {number}, {value})") == 0
        return id

    def segment(self):
        return self.make("libc.shmget({key}, 4096, 0o1600)")

    def count(self, id, command="GETNCNT"):
        eventually(lambda: self.observer(f"semctl({id}, {command})") == 1)

    def settle(self, sleeper):
        """Until its call has reached the home, without counting it."""
        sleeper.await_call()
        if self.is_cluster:
            found = lambda: self.machines.ask_agent(OBSERVER, "objects")["objects"]  # noqa: E731
            eventually(lambda: any(s["pid"] == sleeper.pid for object in found() for s in object.get("sleepers", [])))

    def news_of_suspicion(self):
        """How often the council has begun or ceased to suspect the victim's node."""
        logs = "".join(log(self.machines, node) for node in range(self.machines.nodes) if self.is_cluster)
        return logs.count(f"node{VICTIM} is suspected") + logs.count(f"node{VICTIM} answers again")

    @contextlib.contextmanager
    def overtaking(self, call):
        """The victim dies with this call on its way, and the body runs before that call arrives."""
        with self.slow(seconds=0.2, first=lambda: self.set_off(call)):
            self.victim.kill()
            yield

    def set_off(self, call):
        self.victim.begin(call)
        self.victim.await_call()
        time.sleep(0.02)

    @contextlib.contextmanager
    def slow(self, seconds=0.1, fault=("cut", VICTIM), cure=("heal",), first=lambda: None):
        """The fault ends by itself, since the body may wait for that. Its time starts once `first` has returned."""
        if not self.is_cluster:
            first()
            yield
            return
        self.machines.drill(*fault)
        heal = threading.Timer(seconds, self.machines.drill, cure)
        try:
            try:
                first()
            finally:
                heal.start()
            yield
        finally:
            heal.join()


@pytest.fixture(scope="module", params=["kernel", "cluster"])
def machines(request, tmp_path_factory):
    config = tmp_path_factory.mktemp("machines") / "config.toml"
    config.write_text(NO_RELIEF + ("lease_ms = 10000\n" if request.param == "long lease" else ""))
    with BareKernel(4) if request.param == "kernel" else PairedCluster(4, ["--config", config]) as made:
        yield made


@pytest.fixture
def world(machines, tmp_path):
    if isinstance(machines, LocalCluster):
        assert NO_RELIEF in (machines.directory / "node0/config.toml").read_text()
    made = World(machines, tmp_path)
    yield made
    for puppet in made.puppets:
        with contextlib.suppress(ProcessLookupError):
            puppet.signal(signal.SIGKILL)
        os.close(puppet.pidfd)
    assert [line for puppet in made.puppets for line in puppet.errors.open() if WHY_IT_WAITS not in line] == []


@pytest.mark.parametrize(
    "value, held, call, expected",
    [
        (1, -1, "semctl({id}, GETVAL)", 1),
        (1, -1, "semop({id}, (0, -1, NOWAIT))", 0),
        (1, -1, "semop({id}, (0, -1, 0), seconds=0.001)", 0),
        (1, -1, "semop({id}, (0, 0, NOWAIT))", "EAGAIN"),
        (0, 1, "semop({id}, (0, -1, NOWAIT))", "EAGAIN"),
        (0, 1, "semop({id}, (0, 0, NOWAIT))", 0),
        (32767, -1, "semop({id}, (0, 1, 0))", "ERANGE"),
    ],
)
def test_undo_is_seen(world, value, held, call, expected):
    id = world.set(value)
    assert world.victim(f"semop({id}, (0, {held}, UNDO))") == 0
    with world.slow():
        world.victim.kill()
        assert world.observer(call.format(id=id)) == expected


@pytest.mark.parametrize("seconds", [0.1, SUSPECTED])
def test_the_last_pid_is_the_later_callers(world, seconds):
    id = world.set(5)
    assert world.victim(f"semop({id}, {HOLD})") == 0
    with world.slow(seconds):
        world.victim.kill()
        assert world.observer(f"semop({id}, (0, -1, 0))") == 0
    assert world.spawn(VICTIM)(f"semctl({id}, GETPID)") == world.observer.pid


def test_ends_on_one_node_keep_their_order(world):
    id = world.set(5)
    holders = [world.spawn(VICTIM) for _ in range(3)]
    for holder in holders:
        assert holder(f"semop({id}, {HOLD})") == 0
    with world.slow(fault=("pause", VICTIM), cure=("resume", VICTIM)):
        world.victim.begin(f"semctl({id}, GETVAL)")
        for holder in reversed(holders):
            holder.kill()
            select.select([holder.pidfd], [], [])
    assert world.observer(f"semctl({id}, GETPID)") == holders[0].pid


def test_a_post_is_not_clamped_away(world):
    id = world.set(0)
    assert world.victim(f"semop({id}, (0, 1, UNDO))") == 0
    assert world.observer(f"semop({id}, (0, -1, 0))") == 0
    with world.slow():
        assert world.victim("os._exit(0)") == "ended"
        assert world.observer(f"semop({id}, (0, 1, 0))") == 0
    assert world.spawn(VICTIM)(f"semctl({id}, GETVAL)") == 1


@pytest.mark.parametrize("call", ["semctl({id}, RMID)", "semop({id}, (1, -1, NOWAIT))"])
def test_undo_serves_a_sleeper_first(world, call):
    id, sleeper = world.set(1, 1), world.spawn(1)
    assert world.victim(f"semop({id}, {HOLD})") == 0
    sleeper.begin(f"semop({id}, (0, -1, 0), (1, -1, 0))")
    world.count(id)
    with world.slow():
        world.victim.kill()
        assert world.observer(call.format(id=id)) == (0 if "RMID" in call else "EAGAIN")
    assert sleeper.result() == 0


@pytest.mark.parametrize("end", ["os._exit(0)", "os.execv('/bin/sleep', ['sleep', '60'])"])
@pytest.mark.parametrize(
    "removed, call, expected",
    [
        (False, "nattch({id})", 0),
        (False, "shmat({id}), nattch({id}), last_pid({id}) == os.getpid()", (0, 1, True)),
        (True, "shmat({id})", "EINVAL"),
        (True, "segments()", None),
    ],
)
def test_detach_is_seen(world, end, removed, call, expected):
    id = world.segment()
    assert world.victim(f"shmat({id})") == 0
    if removed:
        assert world.observer(f"libc.shmctl({id}, RMID, None)") == 0
    before = world.observer("segments()")
    with world.slow():
        assert world.victim(end) == "ended"
        assert world.observer(call.format(id=id)) == (before - 1 if expected is None else expected)


def test_the_last_pid_is_the_later_attachers_through_a_long_silence(world):
    id = world.segment()
    assert world.victim(f"shmat({id})") == 0
    with world.slow(SUSPECTED):
        assert world.victim("os._exit(0)") == "ended"
        assert world.observer(f"shmat({id}), last_pid({id})") == (0, world.observer.pid)


@pytest.mark.parametrize("machines", ["cluster"], indirect=True)
def test_an_attach_on_its_way_never_shows_after_its_threads_end(world):
    id = world.segment()
    assert world.victim(f"shmat({world.segment()})") == 0
    status = f"(nattch({id}), last_pid({id}), field(libc.shmctl, {id}, STAT, 56))"

    def kill_in_attach():
        world.victim.begin(f"shmat({id})")
        time.sleep(0.05)
        world.victim.signal(signal.SIGKILL)
        eventually(lambda: state(world.victim.host_pid) != "R", pause=0.001)  # it has acted on the signal

    with world.slow(seconds=0.15, first=kill_in_attach):
        assert world.victim.result() == "ended"
        world.observer.begin(f"set(watch(lambda: {status}, seconds=0.7))")
    assert world.observer.result() == {(0, 0, 0)}


def test_a_long_silence_changes_no_answer(world):
    id = world.set(1)
    assert world.victim(f"semop({id}, {HOLD})") == 0
    with world.slow(seconds=0.8):
        world.victim.kill()
        assert world.observer(f"semop({id}, (0, -1, NOWAIT))") == 0


@pytest.mark.parametrize("change, command", [(-2, "GETNCNT"), (0, "GETZCNT")])
@pytest.mark.parametrize("node", [VICTIM, OBSERVER])
@pytest.mark.parametrize("end", [Puppet.stop, Puppet.kill])
def test_a_stopped_or_dead_sleeper_is_not_counted(world, change, command, node, end):
    id, sleeper = world.set(1), world.spawn(node)
    sleeper.begin(f"semop({id}, (0, {change}, 0))")
    world.count(id, command)
    with world.slow():
        end(sleeper)
        assert world.observer(f"semctl({id}, {command})") == 0
    if end is Puppet.stop:
        sleeper.signal(signal.SIGCONT)
        assert sleeper.result() == "EINTR"


@pytest.mark.parametrize("post", ["semop({id}, (0, 1, 0))", "semctl({id}, SETVAL, 0, 1)"])
@pytest.mark.parametrize("end, flags", [(Puppet.kill, 0), (Puppet.stop, 0), (Puppet.stop, "UNDO")])
def test_a_counted_sleeper_keeps_what_it_was_served(world, post, end, flags):
    id = world.set(0)
    world.victim.begin(f"semop({id}, (0, -1, {flags}))")
    world.count(id)
    with world.slow(seconds=0.03):
        assert world.observer(post.format(id=id)) == 0
        world.victim.signal(signal.SIGKILL if end is Puppet.kill else signal.SIGSTOP)
    assert world.observer(f"semctl({id}, GETVAL)") == 0


def test_a_counted_sleeper_keeps_what_it_was_served_through_a_long_silence(world):
    id = world.set(0)
    world.victim.begin(f"semop({id}, (0, -1, 0))")
    world.count(id)
    with world.slow(seconds=0.8):
        assert world.observer(f"semop({id}, (0, 1, 0))") == 0
        world.victim.signal(signal.SIGKILL)
    assert world.observer(f"semctl({id}, GETVAL)") == 0


@pytest.mark.parametrize("machines", ["long lease"], indirect=True)
def test_a_counted_sleeper_sees_a_zero_that_passed_while_its_stalled_node_froze(world):
    id = world.set(1)
    world.victim.begin(f"semop({id}, (0, 0, 0))")
    world.count(id, "GETZCNT")
    world.victim.await_call()
    world.machines.drill("pause", VICTIM)
    world.observer.begin(f"semop({id}, (0, -1, 0)), semop({id}, (0, 1, 0))")
    eventually(lambda: ") D " in Path(f"/proc/{world.victim.host_pid}/stat").read_text(), pause=0.003)  # the freezer has woken it
    world.machines.drill("resume", VICTIM)
    assert world.victim.result() == 0
    assert world.observer.result() == (0, 0)


def needs_a_brief_cut(test):
    """On busy cores a cut can last until its node is suspected, and then a sleeper there is rightly passed over.

    Such a round is played again. Any other failure counts at once.
    """

    @functools.wraps(test)
    def play(world, **options):
        for rounds_left in reversed(range(10)):
            before = world.news_of_suspicion()
            try:
                return test(world, **options)
            except AssertionError:
                if world.news_of_suspicion() == before or not rounds_left:
                    raise
            world.victim = world.spawn(VICTIM)

    return play


@pytest.mark.parametrize("how", ["kill", "stop", "group", "term", "exit", "exec"])
@pytest.mark.parametrize("kind", ["message", "value"])
@needs_a_brief_cut
def test_any_sleeper_keeps_what_it_was_served(world, kind, how):
    victim, neighbour = world.victim, world.spawn(VICTIM)
    id = world.set(0) if kind == "value" else world.make("libc.msgget({key}, 0o1600)")
    take, give, left = {
        "value": (f"semop({id}, (0, -1, 0))", f"semop({id}, (0, 1, 0))", f"semop({id}, (0, -1, NOWAIT))"),
        "message": (f"msgrcv({id})", f"msgsnd({id})", f"msgrcv({id}, NOWAIT)"),
    }[kind]
    victim("os.setpgid(0, 0)")
    victim(f"in_thread(lambda: {take})") if how in ("exit", "exec") else victim.begin(take)
    world.settle(victim)
    with world.slow(seconds=0.03):
        assert world.observer(give) == 0
        if how == "term":
            victim.signal(signal.SIGTERM)
        elif how in ("exit", "exec"):
            assert victim("libc.exit(0)" if how == "exit" else "os.execv('/bin/true', ['true'])") == "ended"
        else:
            number = signal.SIGSTOP if how == "stop" else signal.SIGKILL
            neighbour(f"os.kill({-victim.pid if how == 'group' else victim.pid}, {int(number)})")
    assert world.observer(left) in ("EAGAIN", "ENOMSG")


@needs_a_brief_cut
def test_a_sleeper_that_is_stopped_as_it_is_served_gets_no_error(world):
    id = world.set(0)
    world.victim.begin(f"semop({id}, (0, -1, 0))")
    world.settle(world.victim)
    with world.slow():
        assert world.observer(f"semop({id}, (0, 1, 0))") == 0
        world.victim.signal(signal.SIGSTOP)
    time.sleep(0.1)
    world.victim.signal(signal.SIGCONT)
    assert world.victim.result() == 0


def test_a_dead_sleeper_takes_nothing(world):
    id = world.make("libc.msgget({key}, 0o1600)")
    world.victim.begin(f"msgrcv({id})")
    world.settle(world.victim)
    with world.slow():
        world.victim.kill()
        assert world.observer(f"msgsnd({id}), msgrcv({id}, NOWAIT)") == (0, 4)


@pytest.mark.parametrize("end", [Puppet.kill, Puppet.stop])
@pytest.mark.parametrize("call", ["semop({id}, (0, 1, 0))", "semctl({id}, SETVAL, 0, 1)"])
@pytest.mark.parametrize("machines", ["cluster"], indirect=True)
def test_a_call_on_its_way_changes_no_value_after_its_threads_end(world, call, end):
    id = world.set(0)
    with world.slow(seconds=0.2, first=lambda: world.set_off(call.format(id=id))):
        end(world.victim)
        seen = world.observer(f"semctl({id}, GETVAL)")
    assert world.spawn(VICTIM)(f"semctl({id}, GETVAL)") == seen
    if end is Puppet.stop:
        world.victim.signal(signal.SIGCONT)
        assert world.victim.result() == 0
        assert world.observer(f"semctl({id}, GETVAL)") == 1


@pytest.mark.parametrize("end", [Puppet.kill, Puppet.stop])
@pytest.mark.parametrize("machines", ["cluster"], indirect=True)
def test_a_send_on_its_way_adds_no_message_after_its_threads_end(world, end):
    id = world.make("libc.msgget({key}, 0o1600)")
    with world.slow(seconds=0.2, first=lambda: world.set_off(f"msgsnd({id})")):
        end(world.victim)
        world.observer(f"msgrcv({id}, NOWAIT)")
    assert world.spawn(VICTIM)(f"msgrcv({id}, NOWAIT)") == "ENOMSG"


@pytest.mark.parametrize("call, expected", [("(0, -1, NOWAIT)", "EAGAIN"), ("(0, 32767, 0)", 0)])
def test_a_stop_does_not_fail_a_call_that_cannot_sleep(world, call, expected):
    """The call has to wait for word from the holder's node, which is cut off."""
    id, caller = world.set(1), world.spawn(1)
    assert world.victim(f"semop({id}, {HOLD})") == 0
    with world.slow(seconds=0.5):
        caller.begin(f"semop({id}, {call})")
        time.sleep(0.05)
        caller.stop()
    caller.signal(signal.SIGCONT)
    assert caller.result() == expected


def taking(world, kind):
    """An empty object's calls: one that sleeps, one that would serve it, and one that gives 0 if that is left."""
    id = world.set(0) if kind == "value" else world.make("libc.msgget({key}, 0o1600)")
    if kind == "value":
        return f"semop({id}, (0, -1, 0))", f"semop({id}, (0, 1, 0))", f"semop({id}, (0, -1, NOWAIT))"
    return f"msgrcv({id})", f"msgsnd({id})", f"msgrcv({id}, NOWAIT) != 4"


@pytest.mark.parametrize("end", [Puppet.kill, Puppet.stop])
def test_a_receive_on_its_way_takes_no_later_message(world, end):
    take, give, left = taking(world, "message")
    with world.slow(seconds=0.2):
        world.victim.begin(take)
        world.victim.await_call()
        end(world.victim)
        assert world.observer(give) == 0
    world.spawn(VICTIM)(take.replace(")", ", NOWAIT | 0o40000)"))  # a copy, which follows the victim's call
    assert world.observer(left) == 0


@pytest.mark.parametrize("kind", ["message", "value"])
def test_a_signalled_sleeper_leaves_what_comes_later_if_its_handler_does_not_return(world, kind):
    take, give, left = taking(world, kind)
    world.victim(f"leave_on({int(signal.SIGALRM)})")
    world.victim.begin(take)
    world.settle(world.victim)
    with world.slow(seconds=0.2):
        world.victim.signal(signal.SIGALRM)
        eventually(lambda: not world.victim.is_about_to_handle(signal.SIGALRM), pause=0.001)
        assert world.observer(give) == 0
    assert world.victim.result() == "ended"
    assert world.observer(left) == 0


@pytest.mark.parametrize("frozen", [Puppet.frozen, Puppet.frozen_by_v1])
@pytest.mark.parametrize("kind", ["message", "value"])
def test_a_frozen_sleeper_takes_nothing_until_it_is_thawed(world, kind, frozen):
    take, give, left = taking(world, kind)
    world.victim.begin(take)
    world.settle(world.victim)
    with frozen(world.victim):
        assert world.observer(give) == 0
        assert world.observer(left) == 0
    assert world.observer(give) == 0
    assert world.victim.result() in (0, 4, "EINTR")


def test_a_sleeper_that_has_only_just_been_frozen_takes_nothing(world):
    """Beside a busy process it stays on its run queue for a while, and the kernel hides where it waits."""
    take, give, left = taking(world, "message")
    hog = world.spawn(VICTIM)
    for puppet in hog, world.victim:
        os.sched_setaffinity(puppet.host_pid, {max(os.sched_getaffinity(0))})
    hog.begin("any(iter(int, 1))")
    for _ in range(60):
        world.victim.begin(take)
        world.settle(world.victim)
        with world.victim.frozen():
            assert world.observer(f"{give}, {left}") == (0, False)
        assert world.observer(give) == 0
        assert world.victim.result() == 4


def test_a_thawed_semop_fails(world):
    id = world.set(0)
    world.victim.begin(f"semop({id}, (0, -1, 0), seconds=30)")
    world.count(id)
    with world.victim.frozen():
        assert world.observer(f"semctl({id}, GETNCNT)") == 0
    assert world.victim.result() == "EINTR"


@pytest.mark.parametrize("kind", ["message", "value"])
def test_a_sleeper_takes_nothing_while_its_core_is_written(world, kind, tmp_path):
    if Path("/proc/sys/kernel/core_pattern").read_text()[0] in "|/@":
        pytest.skip("this machine keeps cores in a place of its own")
    take, give, left = taking(world, kind)
    victim = world.victim
    victim(f"os.chdir({str(tmp_path)!r}), prepare_core(256)")
    victim(f"in_thread(lambda: {take})")
    world.settle(victim)
    victim.signal(signal.SIGSEGV)
    eventually(lambda: list(tmp_path.glob("core*")), pause=0.001)
    assert world.observer(give) == 0
    assert world.observer(left) == 0
    assert victim.result() == "ended"
    for core in tmp_path.glob("core*"):
        core.unlink()


@pytest.mark.parametrize("end", [Puppet.kill, Puppet.stop])
def test_a_take_on_its_way_takes_no_later_post(world, end):
    take, give, left = taking(world, "value")
    with world.slow(seconds=0.2):
        world.victim.begin(take)
        world.victim.await_call()
        time.sleep(0.02)
        end(world.victim)
        assert world.observer(give) == 0
    assert world.spawn(VICTIM)(left) == 0


def test_a_take_on_its_way_takes_no_later_post_if_its_handler_does_not_return(world):
    take, give, left = taking(world, "value")
    world.victim(f"leave_on({int(signal.SIGALRM)})")
    with world.slow(seconds=0.2):
        world.victim.begin(take)
        world.victim.await_call()
        world.victim.signal(signal.SIGALRM)
        eventually(lambda: not world.victim.is_about_to_handle(signal.SIGALRM), pause=0.001)
        assert world.observer(give) == 0
    assert world.victim.result() == "ended"
    assert world.observer(left) == 0


@pytest.mark.parametrize("machines", ["cluster"], indirect=True)
def test_a_removal_on_its_way_removes_nothing_after_its_threads_end(world):
    id = world.set(0)
    with world.overtaking(f"semctl({id}, RMID)"):
        seen = world.observer(f"semctl({id}, GETVAL)")
    assert world.spawn(VICTIM)(f"semctl({id}, GETVAL)") == seen


@pytest.mark.parametrize("exists", [False, True])
@pytest.mark.parametrize("get", ["msgget({key}, {flags})", "shmget({key}, 1, {flags})"])
@pytest.mark.parametrize("machines", ["cluster"], indirect=True)
def test_a_call_on_its_way_changes_no_key_after_its_threads_end(world, get, exists):
    id = world.make("libc." + get.replace("{flags}", "0o1600"))
    key = next(KEYS) - 1
    remove = f"libc.{get[:3]}ctl({id}, RMID, None)"
    create, look_up = (f"outcome(libc.{get.format(key=key, flags=flags)})" for flags in (0o1600, 0))
    assert world.victim(look_up) == id
    assert exists or world.victim(remove) == 0
    with world.overtaking(remove if exists else create):
        seen = world.observer(look_up)
    assert world.spawn(VICTIM)(look_up) == seen


@pytest.mark.parametrize("machines", ["cluster"], indirect=True)
def test_a_post_on_its_way_sets_no_pid_after_a_later_one(world):
    id = world.set(0)
    assert world.victim(f"semop({id}, (0, 1, 0))") == 0
    with world.overtaking(f"semop({id}, (0, 1, 0))"):
        assert world.observer(f"semop({id}, (0, 1, 0))") == 0
    assert world.spawn(VICTIM)(f"semctl({id}, GETPID)") == world.observer.pid


@pytest.mark.parametrize("value, change, wait", [(0, 1, -1), (1, -1, 0)])
@pytest.mark.parametrize("machines", ["cluster"], indirect=True)
def test_a_semop_on_its_way_that_undo_reverses_serves_no_later_sleeper(world, value, change, wait):
    id = world.set(0)
    assert world.victim(f"semctl({id}, SETVAL, 0, {value})") == 0
    with world.overtaking(f"semop({id}, (0, {change}, UNDO))"):
        assert world.observer(f"semop({id}, (0, {wait}, 0), seconds=0.7)") == "EAGAIN"


@pytest.mark.parametrize("machines", ["cluster"], indirect=True)
def test_a_post_on_its_way_follows_no_zero_that_a_sleeper_saw(world):
    id, sleeper = world.set(0, 0), world.spawn(1)
    assert world.victim(f"semctl({id}, SETVAL, 0, 0)") == 0
    sleeper.begin(f"semop({id}, (0, 0, 0), (1, -1, 0))")
    world.settle(sleeper)
    with world.overtaking(f"semop({id}, (0, 1, 0))"):
        assert world.observer(f"semop({id}, (1, 1, 0))") == 0
        posted = world.observer(f"semctl({id}, GETVAL)")
        assert world.observer(f"semctl({id}, GETZCNT)") == 1 if posted else sleeper.result() == 0
    assert world.spawn(VICTIM)(f"semctl({id}, GETVAL), semctl({id}, GETVAL, 1)") == (posted, posted)


@pytest.mark.parametrize("machines", ["long lease"], indirect=True)
def test_a_send_on_its_way_gets_no_later_room_while_another_senders_node_is_paused(world):
    id, blocked = world.make("libc.msgget({key}, 0o1600)", apart=(VICTIM, 1)), world.spawn(1)
    fill = f"msgsnd({id}, size=8192)"
    assert world.observer(f"{fill}, {fill}") == (0, 0)
    blocked.begin(f"msgsnd({id}, type=2)")
    world.settle(blocked)
    world.machines.drill("pause", 1)
    try:
        assert world.observer(f"msgrcv({id}), queued({id})") == (8192, 1)
        assert world.victim(fill) == 0
        with world.overtaking(f"msgsnd({id}, type=3)"):
            assert world.observer(f"msgrcv({id})") == 8192
        assert world.spawn(VICTIM)(f"msgrcv({id}, NOWAIT, type=3)") == "ENOMSG"
    finally:
        world.machines.drill("resume", 1)


@pytest.mark.parametrize("machines", ["kernel", "long lease"], indirect=True)
def test_a_receiver_that_was_passed_over_takes_the_lowest_type(world):
    id = world.make("libc.msgget({key}, 0o1600)")
    world.victim.begin(f"msgrcv({id}, type=-3)")
    world.settle(world.victim)
    with world.slow(seconds=1):
        _, _, queued = world.observer(f"msgsnd({id}, type=2, size=2), msgsnd({id}, type=1, size=1), queued({id})")
    assert world.victim.result() == (1 if queued == 2 else 2)


def test_a_death_in_a_call_at_a_silent_home_holds_up_no_other_set(tmp_path):
    (tmp_path / "config.toml").write_text("lease_ms = 60000\n")
    with PairedCluster(4, ["--config", tmp_path / "config.toml"]) as cluster:
        world = World(cluster, tmp_path)
        lock, far = (world.make("libc.semget({key}, 1, 0o1600)", apart) for apart in [(2, 3), (0, 1)])
        holder, neighbour = world.spawn(1), world.spawn(1)
        holder(f"semop({lock}, (0, 1, UNDO))")
        holder.begin(f"semop({far}, (0, -1, 0))")
        world.settle(holder)
        cluster.drill("cut", "2,3")
        neighbour(f"semctl({lock}, GETVAL)")  # the cut alone does not hold it up
        holder.signal(signal.SIGKILL)
        eventually(lambda: not holder.is_about_to_handle(signal.SIGKILL))
        neighbour.begin(f"semctl({lock}, GETVAL)")
        answered = select.select([neighbour.link], [], [], 20)[0]
        cluster.drill("heal")
        assert neighbour.result() == 1 and answered
        assert (holder.result(), neighbour(f"semctl({lock}, GETVAL)")) == ("ended", 0)
