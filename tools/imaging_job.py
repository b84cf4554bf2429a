"""Launches examples/imaging on a local cluster or on the bare kernel."""

import argparse
import hashlib
import os
import re
import select
import subprocess
import sys
import time
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Self

from localcluster import BIN, CommandFailed, Machines, Word, run_checked

SUMMARY = re.compile(r"checksum (\w+) +total ([\d.]+) s +without first load ([\d.]+) s")


@dataclass(frozen=True)
class ImagingResult:
    checksum: str
    image_sha256: str
    total_s: float
    without_load_s: float


@dataclass(frozen=True)
class ImagingJob:
    """The sizes are those of `imaging --help`. With `fork`, one command starts all of a node's workers."""

    workers: int = 8
    model_mb: int = 64
    width: int = 768
    shots: int = 128
    receivers: int = 64
    passes: int = 2
    fork: bool = False
    binaries: Path = BIN

    def add_options(self, parser: argparse.ArgumentParser) -> None:
        """Adds an option for each field, with this job's value as the default."""
        for field in fields(self):
            option = "--" + field.name.replace("_", "-")
            if field.type is bool:
                parser.add_argument(option, action="store_true")
            else:
                parser.add_argument(option, type=type(getattr(self, field.name)), default=getattr(self, field.name), help="%(default)s")

    @classmethod
    def from_options(cls, options: argparse.Namespace) -> Self:
        return cls(**{field.name: getattr(options, field.name) for field in fields(cls)})

    @property
    def program(self) -> Path:
        return self.binaries / "imaging"

    def sizes(self) -> list[Word]:
        names = ["model_mb", "width", "shots", "receivers", "passes"]
        return [f"--{name.replace('_', '-')}={getattr(self, name)}" for name in names]

    def write_model(self, folder: Path) -> Path:
        run_checked([self.program, "model", *self.sizes()], cwd=folder, timeout=600)
        return folder / "model.bin"

    def run(
        self, machines: Machines, folder: Path, name: str = "image", show: bool = False, timeout: float = 3600
    ) -> ImagingResult:
        """Runs the job on the model in `folder`, and leaves NAME.raw, NAME.png and NAME.log there."""
        return self.lead(machines, self.start_workers(machines), folder, name, show, timeout)

    def lead(
        self,
        machines: Machines,
        workers: list[subprocess.Popen[str]],
        folder: Path,
        name: str = "image",
        show: bool = False,
        timeout: float = 3600,
    ) -> ImagingResult:
        """Runs the master. `workers` are the commands that this machine has started."""
        outputs = [f"--raw={name}.raw", f"--png={name}.png", f"--log={name}.log"]
        command: list[Word] = [self.program, "master", *self.sizes(), f"--workers={self.workers}", *outputs]
        master = machines.start(0, command, cwd=folder, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
        summary = SUMMARY.search(_follow(master, workers, show, time.monotonic() + timeout))
        if master.wait(timeout=60) != 0 or summary is None:
            raise CommandFailed(f"the imaging master ended with status {master.returncode}")
        if any(worker.wait(timeout=60) != 0 for worker in workers):
            raise CommandFailed("an imaging worker failed")
        digest = hashlib.sha256((folder / f"{name}.raw").read_bytes()).hexdigest()
        return ImagingResult(summary[1], digest, float(summary[2]), float(summary[3]))

    def start_workers(self, machines: Machines) -> list[subprocess.Popen[str]]:
        commands = min(machines.nodes, self.workers) if self.fork else self.workers
        return [
            machines.start(
                i % machines.nodes,
                [self.program, "worker", *self.sizes(), f"--fork={len(range(i, self.workers, commands))}"],
                stdin=subprocess.DEVNULL,
            )
            for i in range(commands)
        ]


def _follow(
    master: subprocess.Popen[str], workers: list[subprocess.Popen[str]], show: bool, deadline: float
) -> str:
    """Returns the master's output. The master would wait for ever for a dead worker, so watch those."""
    assert master.stdout is not None
    output = ""
    poller = select.poll()
    poller.register(master.stdout, select.POLLIN)
    while time.monotonic() < deadline:
        if poller.poll(100):
            text = os.read(master.stdout.fileno(), 65536).decode()
            if not text:
                return output
            output += text
            if show:
                sys.stdout.write(text)
                sys.stdout.flush()
        elif failed := [worker.returncode for worker in workers if worker.poll()]:
            raise CommandFailed(f"{len(failed)} imaging workers failed, the first with status {failed[0]}")
    raise TimeoutError(f"the imaging job ran out of time after:\n{output}")
