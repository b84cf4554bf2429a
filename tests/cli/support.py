import contextlib
import math
import os
import select
import subprocess
import sys
import time
from pathlib import Path

from localcluster import BIN, LocalCluster, Machines, eventually, run_checked

HELPERS = BIN.parent / "tests/cli/bin"
SUBJECT = HELPERS / "subject"
CGROUPS = next(path for path in map(Path, ["/sys/fs/cgroup", "/sys/fs/cgroup/unified"]) if (path / "cgroup.procs").exists())
PIPES = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
PATIENCE = 60


def keyspan(*arguments, **options):
    return run_checked([BIN / "keyspan", *arguments], **options)


def in_network(cluster):
    return ["nsenter", f"--net=/proc/{(cluster.directory / 'network.pid').read_text().split()[0]}/ns/net"]


def read_line(stream):
    """Takes nothing past the line's end, and does not wait for ever."""
    line = b""
    while not line.endswith(b"\n"):
        assert select.select([stream], [], [], PATIENCE)[0], f"silence after {line!r}"
        byte = os.read(stream.fileno(), 1)
        assert byte, f"end of output after {line!r}"
        line += byte
    return line.decode().strip()


def comes_true(condition, patience):
    with contextlib.suppress(TimeoutError):
        return eventually(condition, patience)
    return False


def state(pid):
    """The letter that ps shows, or None if there is no such process."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    except (FileNotFoundError, ProcessLookupError):
        return None


def start_time(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19]


class Pid(int):
    """One that is_dead can tell from a later process with its number. A busy machine reuses them in seconds."""

    def __init__(self, pid):
        self.started = start_time(pid)


def is_dead(pid):
    return state(pid) in (None, "Z", "X") or (isinstance(pid, Pid) and start_time(pid) != pid.started)


def runs_no_further(pid):
    """Whether it is in its exit, or has a SIGKILL pending. Its end may still wait for its node."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return bool(int(fields[6]) & 4 or int(fields[28]) & 256)  # PF_EXITING, SIGKILL
    except (FileNotFoundError, ProcessLookupError):
        return True


def program_of(runner):
    """The machine's pid for the program that a `keyspan run` started."""

    def on_the_node():  # its helpers' parents are children for a moment too, but stay in the machine's namespace
        children = Path(f"/proc/{runner.pid}/task/{runner.pid}/children").read_text().split()
        with contextlib.suppress(OSError):
            return [pid for pid in children if os.readlink(f"/proc/{pid}/ns/pid") != os.readlink("/proc/self/ns/pid")]

    return int(eventually(on_the_node)[0])


def cgroup_of(pid):
    lines = Path(f"/proc/{pid}/cgroup").read_text().splitlines()
    return CGROUPS / next(line[4:] for line in lines if line.startswith("0::"))


@contextlib.contextmanager
def held_by_a_debugger(thread, at_exit=False):
    """Stops one thread, now or as it exits, when not even SIGKILL moves it."""
    seize, interrupt, trace_exit = 0x4206, 0x4207, 0x40
    script = f"""
import ctypes, sys
ptrace = ctypes.CDLL(None).ptrace
assert ptrace({seize}, {thread}, 0, {trace_exit if at_exit else 0}) == 0
assert {at_exit} or ptrace({interrupt}, {thread}, 0, 0) == 0
print("held", flush=True)
sys.stdin.read()
"""
    with subprocess.Popen([sys.executable, "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as debugger:
        assert read_line(debugger.stdout) == "held"
        yield


def boot_time():
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Spinner:
    """A program that makes no system calls, and shows when it last ran."""

    def __init__(self, machines, node, folder, mode="spin"):
        self._file = folder / f"spinner-{time.monotonic_ns()}"
        self._file.write_bytes(bytes(8))
        self.runner = machines.start(node, [SUBJECT, mode, self._file], **PIPES)
        assert read_line(self.runner.stdout) == "ready"
        self.pid = program_of(self.runner)

    def last_alive(self):
        return int.from_bytes(self._file.read_bytes(), "little") / 1e9

    def wait_until_running(self):
        now = boot_time()
        eventually(lambda: self.last_alive() > now)

    def wait_until_frozen(self):
        eventually(lambda: "frozen 1" in (cgroup_of(self.pid) / "cgroup.events").read_text())

    def last_words(self):
        """What `keyspan run` said as the program was killed."""
        output, errors = self.runner.communicate(timeout=PATIENCE)
        assert (self.runner.returncode, output) == (-9, "")
        return errors


class LoneNode(Machines):
    """A warden with no cluster behind it. See lone_warden.cpp."""

    LEASE = 2.0
    PIDS = range(100_000, 104_000)

    def __init__(self, run_dir):
        super().__init__(1)
        self.run_dir = run_dir
        self._events = []

    def _up(self):
        self.run_dir.mkdir(exist_ok=True)
        command = [HELPERS / "lone_warden", self.run_dir, str(int(self.LEASE * 1000))]
        for _ in range(10):  # a start that outlasts its first lease brings a freeze that no test has asked for
            began = time.monotonic()
            self.agent = self._cleanup.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            self.warden_pid, self.init_pid = map(int, read_line(self.agent.stdout).split())
            if time.monotonic() - began < self.LEASE * 0.75:
                return
            self._cleanup.close()
        raise TimeoutError("no start ended within its lease")

    def command(self, node, program):
        return [str(word) for word in [BIN / "keyspan", "run", "--run-dir", self.run_dir, "--", *program]]

    def tell(self, command):
        os.write(self.agent.stdin.fileno(), f"{command}\n".encode())
        self.expect("ok")

    def census(self):
        self.tell("census")
        return self._events.pop()

    def expect(self, event):
        while event not in self._events:
            self._events.append(read_line(self.agent.stdout))
        self._events.remove(event)


PERL = ["perl", "-MIPC::SysV=IPC_CREAT,shmat,memread,memwrite", "-e"]


class PairedCluster(LocalCluster):
    """Four or five nodes, every two of which share a shard, for a test that looks for a certain chain.

    Two nodes that miss the first layout together may share theirs only with each other. Such a start is repeated.
    """

    def _up(self):
        for _ in range(10):
            super()._up()
            self.run(0, ["perl", "-e", "msgget($_, 01600) // die for 1..300"])
            pairs = {frozenset(each["chain"]) for each in self.ask_agent(0, "objects")["objects"]}
            self.run(0, ["perl", "-e", "msgctl(msgget($_, 0), 0, 0) or die for 1..300"])
            if sum(len(pair) == 2 for pair in pairs) == math.comb(self.nodes, 2):
                return
            self._cleanup.close()
        raise TimeoutError("no start paired every two nodes")


def configured(folder, nodes, text, *options, kind=LocalCluster):
    (folder / "settings.toml").write_text(text)
    return kind(nodes, ["--config", folder / "settings.toml", *options])


def log(cluster, node):
    return (cluster.directory / f"node{node}/log").read_text()


def count_late_hooks(cluster):
    """How often an agent has gone on without the hooks that a process's silence needs. Waits until they have come."""

    def count(words):
        return sum(log(cluster, node).count(words) for node in range(cluster.nodes))

    late = count("slow to attach hooks")
    eventually(lambda: count("the wait for hooks is over") >= late)
    return late


def child_named(parent, name):
    children = Path(f"/proc/{parent}/task/{parent}/children").read_text().split()
    [child] = [int(pid) for pid in children if Path(f"/proc/{pid}/comm").read_text() == f"{name}\n"]
    return child


def set_clock(cluster, node, offset):
    """For an agent under libfaketime. That ends a process which finds the file empty, so it is replaced in one step."""
    draft = cluster.directory / f"node{node}/clock.new"
    draft.write_text(f"{offset}\n")
    draft.replace(draft.with_name("clock"))
