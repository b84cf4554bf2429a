"""One run of a program, and the table of many."""

import argparse
import json
import statistics
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Protocol

from catalog import CONTENTION, Program

COUNTERS = ("bytes_sent", "page_faults", "page_misses", "page_visits")
Counters = dict[str, float]
Launch = subprocess.Popen[str]


class RunFailed(RuntimeError):
    """A program gave a wrong answer, died, or ran out of time. It has said why on standard error."""


class CutOff(RunFailed):
    def __init__(self, steady: float) -> None:
        super().__init__("ran out of time")
        self.steady = steady  # Seconds that its steady part had run.


@dataclass
class Run:
    """A program's report, and what the agents counted in its steady part."""

    setup: float
    steady: float
    steps: int
    trips: float
    bytes: float
    busiest_bytes: float
    counters: Counters
    figures: dict[str, float] = field(default_factory=dict)


@dataclass(frozen=True)
class Link:
    round_trip: float
    bandwidth: float

    @staticmethod
    def of(trips: Run, stream: Run) -> "Link":
        return Link(trips.steady / trips.steps, stream.steps / stream.steady)

    def __str__(self) -> str:
        return f"round trip {self.round_trip * 1e6:.0f} us, bandwidth {self.bandwidth / 1e6:.0f} MB/s"


def add_up(counters: Sequence[Mapping[str, float]]) -> Counters:
    return {name: sum(one[name] for one in counters) for name in COUNTERS}


@contextmanager
def launched(commands: Sequence[Sequence[str]], timeout: float, stderr: int | None = None) -> Iterator[list[Launch]]:
    """Starts a program's launches. Ends them all when one fails, time is up, or the block is left."""
    processes = [
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=stderr, text=True)
        for command in commands
    ]
    deadline, left = time.monotonic() + timeout, threading.Event()

    def watch() -> None:
        while not left.wait(0.05) and time.monotonic() < deadline and not any(one.poll() for one in processes):
            pass
        for process in processes:
            process.terminate()

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield processes
    finally:
        left.set()
        watcher.join()


def next_line(process: Launch) -> str:
    assert process.stdout
    return process.stdout.readline()


def resume(process: Launch) -> None:
    print(file=process.stdin, flush=True)


def execute(
    commands: Sequence[Sequence[str]], timeout: float, sample: Callable[[], Counters] = dict, stderr: int | None = None
) -> Run:
    """Runs the launches, of which the first has rank 0. Calls `sample` twice, even if they fail."""
    deadline = time.monotonic() + timeout
    with launched(commands, timeout, stderr) as processes:
        samples, marks = [], []
        for _ in ("begin", "end"):
            paused = next_line(processes[0])
            marks.append(min(time.monotonic(), deadline))
            samples.append(sample())
            if paused and processes[0].poll() is None:
                resume(processes[0])
        report = next_line(processes[0])
        if any(process.wait() for process in processes):
            raise CutOff(marks[1] - marks[0]) if time.monotonic() > deadline else RunFailed("failed")
    return Run(**json.loads(report), counters={name: samples[1][name] - samples[0][name] for name in samples[0]})


@dataclass
class Results:
    """All the runs of one program."""

    program: Program
    kernel: list[Run] = field(default_factory=list)
    cluster: list[Run] = field(default_factory=list)
    twin: list[Run] = field(default_factory=list)
    failure: str = ""


class Places(Protocol):
    def on_kernel(self, program: Program) -> Run: ...
    def on_cluster(self, program: Program) -> Run: ...
    def over_tcp(self, program: Program) -> Run: ...


def measure(program: Program, options: argparse.Namespace, places: Places) -> Results:
    """Runs a program in each place in turn, repeatedly, up to its first failure."""
    results = Results(program)
    turns = [("the kernel", places.on_kernel, results.kernel), ("Keyspan", places.on_cluster, results.cluster)]
    if options.twins and program.twin:
        turns.append(("TCP", places.over_tcp, results.twin))
    for name, run, runs in turns * options.repeats:
        try:
            runs.append(run(program))
        except RunFailed as error:
            results.failure = f"{error} on {name}"
            break
    return results


def middle(runs: Sequence[Run]) -> Run:
    """The run with the median time, or the slower of the middle two."""
    return sorted(runs, key=lambda run: run.steady)[len(runs) // 2]


class Table:
    """Prints a row for each program as it ends, and then the summary."""

    ROW = "{:<21}{:>7}{:>8}{:>8}{:>7}{:>7}{:>7}{:>7}{:>12}{:>9}{:>9}{:>9}{:>7}{:>9}{:>9}{:>8}"

    def __init__(self, link: Link) -> None:
        self._link = link
        self._results: list[Results] = []
        self._ratios: dict[str, float] = {}
        self._times: dict[str, float] = {}
        print(link)
        times = ("kernel", "keyspan", "slowest", "ratio", "floor", "/floor", "twin", "set-up k/K", "ms/step")
        events = ("faults", "misses", "visits")
        print(self.ROW.format("seconds", *times, "wire MB", "must MB", "/must", *events), flush=True)

    def add(self, results: Results) -> None:
        self._results.append(results)
        program = results.program
        if results.failure:
            print(f"{program.name:<21}{results.failure}", flush=True)
            return
        bare, run = middle(results.kernel), middle(results.cluster)
        floor = bare.steady + run.trips * self._link.round_trip + run.busiest_bytes / self._link.bandwidth
        wire = run.counters["bytes_sent"]
        self._times[program.name] = run.steady
        if not program.pair and program not in CONTENTION:
            self._ratios[program.name] = run.steady / bare.steady
        times = (bare.steady, run.steady, max(one.steady for one in results.cluster), run.steady / bare.steady, floor)
        row = self.ROW.format(
            program.name,
            *(f"{figure:.2f}" for figure in (*times, run.steady / floor)),
            f"{middle(results.twin).steady:.2f}" if results.twin else "-",
            f"{bare.setup:.2f}/{run.setup:.2f}",
            f"{1e3 * run.steady / run.steps:.3f}",
            f"{wire / 1e6:.0f}",
            f"{run.bytes / 1e6:.0f}",
            f"{wire / run.bytes:.1f}" if run.bytes else "-",
            *(f"{run.counters[name]:.0f}" for name in COUNTERS[1:]),
        )
        if program.against in self._times:
            row += f"  {run.steady / self._times[program.against]:.2f}x {program.against}"
        print(row, flush=True)
        for name in run.figures:
            each = (" ".join(f"{one.figures[name]:.0f}" for one in runs) for runs in (results.cluster, results.kernel))
            print("  {}: {} (kernel: {})".format(name.replace("_", " "), *each), flush=True)

    def finish(self, path: Path | None) -> int:
        """Returns the exit status. The summary leaves out the small cases."""
        failed = [results.program.name for results in self._results if results.failure]
        if self._ratios:
            worst = max(self._ratios, key=self._ratios.__getitem__)
            mean = statistics.geometric_mean(self._ratios.values())
            print(f"against the kernel: geometric mean {mean:.2f}, worst {self._ratios[worst]:.2f} ({worst})")
        if failed:
            print("FAILED, and not in the mean:", *failed)
        if path:
            path.write_text(json.dumps({"link": asdict(self._link), "programs": list(map(asdict, self._results))}))
        return 1 if failed else 0
