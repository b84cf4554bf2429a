"""Drives memory_puppet."""

import select
import subprocess
import tempfile
from pathlib import Path

from localcluster import BIN, eventually

KEY = 0x4B53


def host_pid(process, program):
    """The pid of `program`, which `process` has started through `keyspan run`."""
    pids = [process.pid]
    while Path(f"/proc/{pids[-1]}/exe").resolve() != program.resolve():
        pids += Path(f"/proc/{pids[-1]}/task/{pids[-1]}/children").read_text().split()
    return int(pids[-1])


class Puppet:
    def __init__(self, cluster, node, flags=0, file="", launcher=()):
        self._errors = tempfile.TemporaryFile("w+")
        self.process = cluster.start(
            node,
            [*launcher, BIN / "memory_puppet", KEY, flags, file],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=self._errors,
        )
        self.id = self.answer()
        assert self.id is not None, self.errors()

    def tell(self, command, page, value=0):
        print(command, page, value, file=self.process.stdin, flush=True)

    def answer(self):
        """None if the program has ended."""
        assert select.select([self.process.stdout], [], [], 60)[0], "no answer"
        line = self.process.stdout.readline()
        return int(line) if line else None

    def ask(self, command, page, value=0):
        self.tell(command, page, value)
        return self.answer()

    def errors(self):
        self._errors.seek(0)
        return self._errors.read()

    def leave_a_thread_asleep(self, through_libc=False):
        """It sleeps on the first word of a second attachment, and answers when it wakes."""
        assert self.ask("sleep-in-second-view", int(through_libc), self.id) == 0
        threads = Path(f"/proc/{host_pid(self.process, BIN / 'memory_puppet')}/task")
        eventually(lambda: any("futex" in (thread / "wchan").read_text() for thread in threads.iterdir()))
