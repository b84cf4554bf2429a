"""Launches the suite in bench/programs/depthmig on a local cluster or on the bare kernel."""

import re
import subprocess
from dataclasses import dataclass
from pathlib import Path

from localcluster import BIN, CommandFailed, LocalCluster, Machines, Word

SUMMARY = re.compile(r"^checksum (\w+) seconds ([\d.]+) deaths (\d+)$", re.MULTILINE)


@dataclass(frozen=True)
class DepthmigResult:
    checksum: str
    seconds: float  # Of the passes.
    deaths: int


@dataclass(frozen=True)
class DepthmigJob:
    """The numbers are depthmig's arguments. The default of `traces` gives tasks of about 25 ms."""

    workers: int = 24
    passes: int = 3
    shots: int = 480
    traces: int = 175
    sections: int = 5
    lines: int = 5
    binaries: Path = BIN

    def start(self, machines: Machines, folder: Path) -> subprocess.Popen[str]:
        """The log is `folder`/log. On a cluster, the workers are spread."""
        sizes = [self.workers, self.passes, self.shots, self.traces, self.sections, self.lines]
        if isinstance(machines, LocalCluster):
            machines = machines.with_run_options("--spread", "migworker")
        (folder / "log").unlink(missing_ok=True)
        with (folder / "log").open("a") as log:
            program: list[Word] = [self.binaries / "programs/depthmig", *sizes]
            return machines.start(0, program, cwd=folder, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    @staticmethod
    def finish(master: subprocess.Popen[str], folder: Path, timeout: float) -> DepthmigResult:
        master.wait(timeout)
        log = (folder / "log").read_text()
        summary = SUMMARY.search(log)
        if master.returncode != 0 or summary is None:
            raise CommandFailed(f"depthmig ended with status {master.returncode}:\n{log[-1000:]}")
        return DepthmigResult(summary[1], float(summary[2]), int(summary[3]))

    def run(self, machines: Machines, folder: Path, timeout: float = 600) -> DepthmigResult:
        return self.finish(self.start(machines, folder), folder, timeout)
