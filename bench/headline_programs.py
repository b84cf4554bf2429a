"""The headline table's programs, as times the bare kernel's time."""

import argparse
import math
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from catalog import EVERY, HELD_OUT, IRREGULAR, PROCESSING, Program, launches
from depthmig_job import DepthmigJob
from imaging_job import ImagingJob
from localcluster import BIN, BareKernel, CommandFailed, Machines, run_checked
from testbed import Testbed
from timing import CutOff, RunFailed, execute

COLUMNS = ("default", "lazy", "delay", "lazy+delay")
KERNEL_SECONDS = 60.0  # The most that a run there may take.
LEAST_SECONDS = 1.5  # That a run on the cluster gets, if it is tried at all.


@dataclass(frozen=True)
class Timed:
    seconds: float
    answer: str = ""  # Must be the kernel's. A program that has none checks itself.


Runner = Callable[[Machines, argparse.Namespace, Path, float], Timed]  # Also gets a folder and a time-out.


@dataclass
class Row:
    name: str
    group: str
    run: Runner
    goals: str
    weight: float = 1  # Of its runs, when time is shared out.
    columns: tuple[str, ...] = COLUMNS[:3]
    needs: str = ""  # An option of `keyspan run`.
    kernel: Timed | None = None
    cells: dict[str, str] = field(default_factory=dict)


def ranks(options: argparse.Namespace) -> int:
    return int(options.nodes * options.ranks_per_node)


def imaging(machines: Machines, options: argparse.Namespace, folder: Path, timeout: float) -> Timed:
    sizes = {"model_mb": math.ceil(24 * options.size), "receivers": math.ceil(400 * options.length)}
    job = ImagingJob(workers=ranks(options), shots=4 * ranks(options), fork=True, binaries=options.binaries, **sizes)
    if not (folder / "model.bin").exists():
        job.write_model(folder)
    try:
        result = job.run(machines, folder, timeout=timeout)
    except TimeoutError:
        raise CutOff(0) from None
    return Timed(result.total_s, result.image_sha256)


def suite(machines: Machines, options: argparse.Namespace, folder: Path, timeout: float) -> Timed:
    shots = math.ceil(20 * options.length) * ranks(options)
    job = DepthmigJob(workers=ranks(options), shots=shots, binaries=options.binaries)
    master = job.start(machines, folder)
    try:
        result = job.finish(master, folder, timeout)
    except subprocess.TimeoutExpired:
        marks = [line.split()[-1] for line in (folder / "log").read_text().splitlines() if line.startswith("phase clear")]
        steady = time.time() - float(marks[0]) if marks else 0
        master.terminate()
        raise CutOff(steady) from None
    return Timed(result.seconds, f"{result.checksum}, {result.deaths} deaths")


def plain(program: Program, length: float, size: float = 1) -> Runner:
    def run(machines: Machines, options: argparse.Namespace, folder: Path, timeout: float) -> Timed:
        shape = {"length": length * options.length, "size": size * options.size, "seed": options.seed, "deal": None}
        settings = argparse.Namespace(binaries=options.binaries / "programs", **shape)
        parts = launches(program, settings, options.nodes, options.ranks_per_node)
        with (folder / "errors").open("w") as errors:
            try:
                return Timed(execute([machines.command(*part) for part in parts], timeout, stderr=errors.fileno()).steady)
            except CutOff:
                raise
            except RunFailed:
                raise CommandFailed((folder / "errors").read_text()) from None

    return run


def program_rows() -> list[Row]:
    named = {program.name: program for program in EVERY}
    return [
        Row("imaging", "jobs", imaging, "1.05", weight=2),
        Row("suite", "jobs", suite, "1.5 1.3 2.5 2", weight=3, columns=COLUMNS, needs="--spread"),
        Row("table", "kernels", plain(named["table"], 1), "1.3 1.3", weight=2),
        *(Row(name, "kernels", plain(named[name], 0.5), "1.3 1.3") for name in ("ring", "inversion", "farm")),
        Row("transpose", "kernels", plain(named["transpose"], 0.3), "2 1.8"),
        Row("pipeline", "kernels", plain(named["pipeline"], 0.2), "3 2"),
        Row("stencil3d", "stencils", plain(named["stencil3d-zero"], 0.2), "3 1.5", weight=1.5),
        Row("stencil2d", "stencils", plain(named["stencil2d-zero"], 0.15), "4 2", weight=1.5),
        Row("stencil-f", "stencils", plain(named["stencil-fortran"], 0.15), "7 3", weight=1.5),
        Row("stencil-30ms", "stencils", plain(named["stencil2d-zero"], 0.1, 5), "- 1.2", weight=2, columns=("lazy",)),
        *(Row(program.name, "held-out", plain(program, 0.1), "4 2.5") for program in HELD_OUT),
        *(Row(program.name, "short", plain(program, 0.05), "15 5") for program in IRREGULAR + PROCESSING),
    ]


def figure(value: float) -> str:
    return f"{value:.{0 if value >= 10 else 1 if value >= 3 else 2}f}"


class ProgramTable:
    """Fills the rows' cells. Each run may take a share of the time that is left, so the table ends in time."""

    def __init__(self, rows: list[Row], options: argparse.Namespace, testbed: Testbed) -> None:
        self.rows = rows
        self.failed = False
        self._options = options
        self._testbed = testbed
        self._usage = run_checked([BIN / "keyspan", "run", "--help"], check=False).stdout

    def fill(self, deadline: float) -> None:
        """Takes loopback first, and then the delayed network."""
        columns = [column for column in COLUMNS if column in self._options.columns]
        cells = [(row, column) for row in self.rows for column in columns if column in row.columns]
        cells.sort(key=lambda cell: "delay" in cell[1])
        with tempfile.TemporaryDirectory(prefix="keyspan-bench-") as folder:
            for done, (row, column) in enumerate(cells):
                left = deadline - time.monotonic()
                # Most runs need less than their share, so each may take three times that.
                share = min(0.8, 3 * row.weight / sum(later.weight for later, _ in cells[done:]))
                row.cells[column] = self._cell(row, column, Path(folder), max(share * left, min(left, LEAST_SECONDS)))

    def _cell(self, row: Row, column: str, folder: Path, timeout: float) -> str:
        options = self._options
        if row.needs not in self._usage or ("lazy" in column and "--saves" not in self._usage):
            return "n/a"
        on_loopback = row.cells.get({"delay": "default", "lazy+delay": "lazy"}.get(column, ""), "")
        if timeout < LEAST_SECONDS or on_loopback.startswith((">", "cut")):
            return "skip"
        try:
            if row.kernel is None:
                with BareKernel(options.nodes) as kernel:
                    row.kernel = row.run(kernel, options, folder, KERNEL_SECONDS * max(1, options.length))
            cluster = self._testbed.cluster(options.nodes, options.delay_ms if "delay" in column else 0)
            machines = cluster.with_run_options("--saves", "lazy") if "lazy" in column else cluster
            timed = row.run(machines, options, folder, timeout)
            if timed.answer != row.kernel.answer:
                raise CommandFailed(f"the answer is {timed.answer}, but the kernel's is {row.kernel.answer}")
            return figure(timed.seconds / row.kernel.seconds)
        except CutOff as cut:
            return f">{figure(cut.steady / row.kernel.seconds)}" if row.kernel and cut.steady > row.kernel.seconds else "cut"
        except (CommandFailed, subprocess.TimeoutExpired) as error:
            print(f"{row.name}, {column}: {error}", file=sys.stderr)
            self._testbed.discard()
            self.failed = True
            return "FAILED"

    def lines(self) -> list[list[str]]:
        """The last column has the goals, in the order of the others."""
        columns = [column for column in COLUMNS if column in self._options.columns]
        table = [["x kernel", "kernel s", *columns, "goals"]]
        for row in self.rows:
            kernel = f"{row.kernel.seconds:.2f}" if row.kernel else "-"
            table.append([row.name, kernel, *(row.cells.get(column, "-") for column in columns), row.goals])
        return table
