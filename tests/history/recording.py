#!/usr/bin/python3
"""Runs history-record on a local cluster, logs the faults put into it, and has history-check judge.

As a program it records one run, for example:  recording.py --nodes 8 --seconds 10 --crash 3 -- --load 1
"""

import argparse
import json
import select
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools"))
from localcluster import BIN, BareKernel, CommandFailed, LocalCluster, Machines, Word, eventually, run_checked

PATIENCE = 90  # seconds; only a hang should ever reach it
RECORDER = "history-record"
FIRST_SET_KEY = 0x4B530010


def wait_for(what: str, condition: Callable[[], Any], pause: float = 0.05) -> Any:
    return eventually(condition, PATIENCE, pause, what)


def status_from(cluster: LocalCluster, node: int) -> Any:
    """The cluster as one node sees it, or None if its agent does not answer."""
    done = cluster.keyspan("status", "--json", "--node", node, check=False)
    return json.loads(done.stdout) if done.returncode == 0 else None


def members(status: Any) -> dict[int, Any]:
    return {int(member["name"].removeprefix("node")): member for member in status["nodes"]}


def ask(cluster: LocalCluster, node: int, command: str) -> Any:
    """One question to an agent. Unlike `keyspan status`, it does not go on to ask every page shard."""
    with socket.socket(socket.AF_UNIX) as admin:
        admin.settimeout(PATIENCE)
        admin.connect(str(cluster.directory / f"node{node}/run/admin.sock"))
        admin.sendall(json.dumps({"command": command}).encode() + b"\n")
        return json.loads(admin.makefile().readline())


def chains_of_sets(cluster: LocalCluster) -> dict[int, list[int]]:
    """For each semaphore set's key, the nodes that hold it: its home first."""
    return {
        found["key"]: [int(name.removeprefix("node")) for name in found["chain"]]
        for found in ask(cluster, 0, "objects")["objects"]
        if found["kind"] == "set"
    }


def leader(cluster: LocalCluster, seen_from: int = 0) -> int:
    def leaders() -> list[int]:
        return [node for node, member in members(ask(cluster, seen_from, "status")).items() if member["leader"]]

    return int(wait_for("a leader", leaders)[0])


def is_whole(cluster: LocalCluster, up: Sequence[int]) -> bool:
    """Whether exactly these nodes are members, each serves, and every shard has all its copies."""
    for node in up:
        status = ask(cluster, node, "status")
        if not status["serving"] or status["frozen"]:
            return False
        states = {index: member["state"] for index, member in members(status).items()}
        if {index: state for index, state in states.items() if state != "expelled"} != dict.fromkeys(up, "up"):
            return False
        if any(status["shards"][state] for state in ("repairing", "waiting", "lost")):
            return False
    return True


class Recording:
    """One recorded run. `options` go to history-record, and everything is written to `folder`."""

    def __init__(self, machines: Machines, folder: Path, options: Sequence[Word] = (), holders: Sequence[int] = ()):
        self.machines = machines
        self.folder = folder
        self.holders = list(holders)  # which nodes they are may change until the load starts
        self._options: list[Word] = ["--nodes", machines.nodes, "--one-clock", "--out", folder / "records", *options]
        self._recorders: dict[int, subprocess.Popen[str]] = {}
        self._lives = [0] * machines.nodes
        self._fault_log = folder / "faults.txt"
        self._fault_log.write_text("")

    def _command(self, step: str, node: int) -> list[Word]:
        holders = [f"--holders={holder}" for holder in self.holders]
        return [BIN / RECORDER, step, *self._options, *holders, "--node", node, "--life", self._lives[node]]

    def set_up(self) -> None:
        self.machines.run(0, self._command("setup", 0))

    def begin(self) -> None:
        """Makes the objects. Returns when every node's processes run and the holders hold."""
        self.set_up()
        self.start(*range(self.machines.nodes))

    def start(self, *nodes: int) -> None:
        """Starts the load on nodes that have none."""
        for node in nodes:
            assert node not in self._recorders or not self.runs(node)
            command = self._command("run", node)
            self._recorders[node] = self.machines.start(node, command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
            self._lives[node] += 1
        for node in nodes:
            self._await_lines(node, 2 if node in self.holders else 1)

    def _await_lines(self, node: int, count: int) -> None:
        output = self._recorders[node].stdout
        assert output is not None
        with open(output.fileno(), "rb", buffering=0, closefd=False) as pipe:
            for _ in range(count):
                if not select.select([pipe], [], [], PATIENCE)[0] or not pipe.readline():
                    raise CommandFailed(f"the load on node {node} did not start")

    def runs(self, node: int) -> bool:
        return self._recorders[node].poll() is None

    def stop_programs(self, node: int) -> None:
        """Asks a node's processes to finish their calls and end."""
        self._recorders[node].terminate()

    def kill_programs(self, node: int) -> None:
        """SIGKILL passes from `keyspan run` to the recorder, and from that to its processes."""
        self._recorders[node].kill()

    @contextmanager
    def fault(self, kind: str, *nodes: int) -> Iterator[None]:
        """Logs that a fault took effect while the block ran."""
        begin = time.monotonic()
        yield
        with self._fault_log.open("a") as log:
            print(f"{begin:.6f}..{time.monotonic():.6f} {kind} {','.join(map(str, nodes))}", file=log)

    def note(self, kind: str, *nodes: int) -> None:
        with self.fault(kind, *nodes):
            pass

    def end(self, audit_on: int = 0) -> None:
        """Stops the load and reads back every object. A process that hangs is left for the checker."""
        for recorder in self._recorders.values():
            recorder.terminate()
        try:
            wait_for("the load to stop", lambda: not any(map(self.runs, self._recorders)))
        except TimeoutError:
            return
        self.machines.run(audit_on, self._command("audit", audit_on), timeout=PATIENCE)

    def check(self, *options: Word) -> Any:
        """The checker's report, with its printed form under "text"."""
        report = self.folder / "report.json"
        command: list[Word] = [BIN / "history-check", self.folder, "--faults", self._fault_log, "--json", report]
        done = run_checked([*command, *options], check=False, timeout=600)
        if done.returncode not in (0, 1):
            raise CommandFailed(f"history-check: status {done.returncode}\n{done.stderr}")
        return json.loads(report.read_text()) | {"text": done.stdout}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=5, help="of load, and as long again after a crash")
    parser.add_argument("--bare-kernel", action="store_true", help="instead of a cluster")
    parser.add_argument("--crash", type=int, metavar="NODE", help="it holds a set with SEM_UNDO when it dies")
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="a new folder for the records")
    parser.add_argument("record_options", nargs="*", help="for history-record, after --")
    options = parser.parse_args()
    if options.bare_kernel and options.crash is not None:
        parser.error("--crash needs a cluster")
    machines = BareKernel(options.nodes) if options.bare_kernel else LocalCluster(options.nodes)
    victims = [] if options.crash is None else [options.crash]
    with tempfile.TemporaryDirectory() as scratch, machines:
        if options.keep:
            options.keep.mkdir()
        recording = Recording(machines, options.keep or Path(scratch), options.record_options, victims)
        recording.begin()
        time.sleep(options.seconds)
        if isinstance(machines, LocalCluster) and victims:
            with recording.fault("crash", *victims):
                machines.drill("crash", *victims)
            time.sleep(options.seconds)
        recording.end(audit_on=int(options.crash == 0))
        report = recording.check()
    print(report["text"], end="")
    return int(bool(report["violations"]))


if __name__ == "__main__":
    sys.exit(main())
