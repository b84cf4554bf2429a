"""Places to run System V programs, for tests, benchmarks and the demo.

    with LocalCluster(nodes=4) as cluster:
        print(cluster.run(2, ["ipcs"]).stdout)
        worker = cluster.start(3, ["sleep", "60"])
        cluster.drill("crash", 3)

BareKernel runs the same programs in a private IPC namespace, as the reference.
"""

import abc
import copy
import json
import os
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Self

ROOT = Path(__file__).resolve().parent.parent
BIN = Path(os.environ.get("KEYSPAN_BUILD", ROOT / "build")).resolve() / "bin"

Word = str | int | float | Path


class CommandFailed(RuntimeError):
    """A program ended with a bad status. The message holds what it wrote to standard error."""

    @property
    def reason(self) -> str:
        """The message without its line that names the command."""
        return str(self).split("\n", 1)[-1]


def run_checked(
    command: Sequence[Word], *, check: bool = True, timeout: float = 120, **options: Any
) -> subprocess.CompletedProcess[str]:
    """Runs a command to its end and captures its output as text."""
    words = [str(word) for word in command]
    done = subprocess.run(words, capture_output=True, text=True, timeout=timeout, **options)
    if check and done.returncode != 0:
        raise CommandFailed(f"{' '.join(words)}: status {done.returncode}\n{done.stderr}".rstrip())
    return done


def eventually(condition: Callable[[], Any], patience: float = 60, pause: float = 0.01, what: str = "a state") -> Any:
    """Calls `condition` until it returns something true, and returns that."""
    deadline = time.monotonic() + patience
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {patience} s for {what}")
        time.sleep(pause)
    return result


def stop(process: subprocess.Popen[str]) -> None:
    """Ends a process if it still runs, and reaps it."""
    process.terminate()
    try:
        process.wait(timeout=2)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()


def ask_agent(run_dir: Path, command: str, **fields: int) -> Any:
    """The answer of the agent that has its sockets in `run_dir`."""
    with socket.socket(socket.AF_UNIX) as agent:
        agent.settimeout(60)
        agent.connect(str(run_dir / "admin.sock"))
        agent.sendall(json.dumps({"command": command, **fields}).encode() + b"\n")
        return json.loads(agent.makefile().readline())


class Machines(abc.ABC):
    """Nodes that share one set of System V objects. Leaving the `with` block ends every program."""

    def __init__(self, nodes: int) -> None:
        self.nodes = nodes
        self._cleanup = ExitStack()

    def __enter__(self) -> Self:
        try:
            self._up()
        except BaseException:
            self._cleanup.close()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        self._cleanup.close()

    @abc.abstractmethod
    def _up(self) -> None:
        """Starts the nodes, and registers how to end them with `_cleanup`."""

    @abc.abstractmethod
    def command(self, node: int, program: Sequence[Word]) -> list[str]:
        """The command line that runs `program` on `node`."""

    def run(self, node: int, program: Sequence[Word], **options: Any) -> subprocess.CompletedProcess[str]:
        """Runs a program to its end. Takes `check`, `timeout` and the options of subprocess.run."""
        return run_checked(self.command(node, program), **options)

    def start(self, node: int, program: Sequence[Word], **options: Any) -> subprocess.Popen[str]:
        """Starts a program in the background. Takes the options of subprocess.Popen."""
        process = subprocess.Popen(self.command(node, program), text=True, **options)
        self._cleanup.callback(stop, process)
        return process


class BareKernel(Machines):
    """This machine's own System V IPC, in a fresh namespace. Every node number means this machine."""

    def __init__(self, nodes: int = 1) -> None:
        super().__init__(nodes)
        self._namespace = ""

    def _up(self) -> None:
        holder = subprocess.Popen(
            ["unshare", "--ipc", "sh", "-c", "echo ready; exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self._cleanup.enter_context(holder)
        if holder.stdout is None or not holder.stdout.readline():
            raise CommandFailed("unshare --ipc failed: run as root")
        self._namespace = f"/proc/{holder.pid}/ns/ipc"

    def command(self, node: int, program: Sequence[Word]) -> list[str]:
        return ["nsenter", f"--ipc={self._namespace}", "--", *map(str, program)]


class LocalCluster(Machines):
    """A Keyspan cluster on this machine. `up_options` go to `keyspan up`.

    Its folder, with the logs, is removed at the end unless KEYSPAN_KEEP_DIR is set.
    """

    def __init__(self, nodes: int, up_options: Sequence[Word] = ()) -> None:
        super().__init__(nodes)
        self._up_options = up_options
        self._run_options: Sequence[Word] = ()
        self.directory = Path()

    def _up(self) -> None:
        parent = Path(tempfile.mkdtemp(prefix="keyspan-"))
        parent.chmod(0o755)  # Programs may run as other users.
        self.directory = parent / "cluster"
        if "KEYSPAN_KEEP_DIR" not in os.environ:
            self._cleanup.callback(shutil.rmtree, parent, ignore_errors=True)
        self._cleanup.callback(self.keyspan, "down", check=False)
        self.keyspan("up", "--nodes", self.nodes, *self._up_options, timeout=120 + self.nodes)
        await_rest(self, self.nodes)  # A node that joined late gets its shards only after `up` has returned.

    def command(self, node: int, program: Sequence[Word]) -> list[str]:
        words = [BIN / "keyspan", "run", "--dir", self.directory, "--node", node, *self._run_options, "--", *program]
        return [str(word) for word in words]

    def with_run_options(self, *options: Word) -> Self:
        """The same running cluster, where programs get these further options of `keyspan run`."""
        view = copy.copy(self)
        view._run_options = [*self._run_options, *options]
        return view

    def keyspan(self, subcommand: str, *arguments: Word, **options: Any) -> subprocess.CompletedProcess[str]:
        """Runs any `keyspan` subcommand against this cluster."""
        return run_checked([BIN / "keyspan", subcommand, "--dir", self.directory, *arguments], **options)

    def drill(self, *arguments: Word) -> None:
        """Injects a fault: drill("crash", 3), drill("cut", "1,2"), drill("heal")."""
        self.keyspan("drill", *arguments)

    def ask_agent(self, node: int, command: str) -> Any:
        """One agent's answer on its admin socket."""
        return ask_agent(self.directory / f"node{node}/run", command)

    def status(self) -> Any:
        """The parsed output of `keyspan status --json`."""
        return json.loads(self.keyspan("status", "--json").stdout)


def await_rest(cluster: LocalCluster, count: int) -> None:
    """Waits until that many nodes are up and hold shards, and no shard is moving."""

    def at_rest() -> bool:
        status = cluster.ask_agent(0, "status")
        holders = sum(each["state"] == "up" and each["copies"] > 0 for each in status["nodes"])
        return holders == count and not status["shards"]["repairing"]

    eventually(at_rest, what="the shards to come to rest")
