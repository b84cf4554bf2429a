"""The headline table's calls, beside the peer, the bare kernel or the floor."""

import argparse
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from pathlib import Path

from localcluster import CommandFailed, run_checked
from measure import Figures, Settings, measure_on
from scenarios import SCENARIOS, Scenario, Target
from testbed import KernelBeside, Testbed

FULL_LOAD = 140_000  # Calls a second: 60,000 of semop, and 40,000 each of msgsnd and msgrcv.
PATIENCE = 40  # Seconds for a run's set-up and audit.


@dataclass
class CallRow:
    name: str
    group: str
    scenario: Scenario
    show: Callable[[Figures, Figures], str]  # Gets Keyspan's figures and the reference's.
    goal: str
    seconds: float = 0.5
    multiplier: float = 1
    shards: int = 1  # Of the peer.
    columns: tuple[str, ...] = ("default", "delay")
    against_floor: bool = False
    cells: dict[str, str] = field(default_factory=dict)


def ratio(name: str) -> Callable[[Figures, Figures], str]:
    return lambda ours, theirs: f"{ours[name]:.0f}/{theirs[name]:.0f}={ours[name] / theirs[name]:.2f}"


def load_held(multiplier: float) -> Callable[[Figures, Figures], str]:
    """The share of the load, the worst p99 of any kind of call in ms, and whether any was dropped."""

    def describe(figures: Figures) -> str:
        calls = figures.get("calls_per_s") or figures["semop_per_s"] + 2 * figures["msgrcv_per_s"]
        p99 = max(value for name, value in figures.items() if name.endswith("_p99_us")) / 1000
        dropped = figures.get("dropped_events") or figures.get("dropped_calls")
        return f"{calls / FULL_LOAD / multiplier:.2f}@{p99:.{0 if p99 >= 10 else 1}f}{'!' if dropped else ''}"

    return lambda ours, theirs: f"{describe(ours)}/{describe(theirs)}"


def call_rows(quick: bool) -> list[CallRow]:
    def lone(name: str) -> Scenario:
        scenario = SCENARIOS[name]
        return replace(scenario, sets=min(scenario.sets, 200), queues=min(scenario.queues, 30))

    def load(name: str, nodes: int, multiplier: int, goal: str, columns: tuple[str, ...] = ("default",)) -> CallRow:
        scenario, scale = replace(SCENARIOS[name], nodes=nodes), 1.0 * multiplier
        if quick:
            scenario, scale = replace(scenario, nodes=8, processes=30, sets=20, queues=6), multiplier / 100
        title = f"{name}-{nodes}{'x2' if multiplier == 2 else ''}"
        return CallRow(title, "crowd" if nodes > 16 else "load", scenario, load_held(scale), goal, 2, scale, 8, columns)

    return [
        CallRow("handoff", "calls", lone("handoff-safe"), ratio("handoff_p50_us"), "0.5", seconds=1),
        CallRow("msgrcv", "calls", lone("msgsnd"), ratio("msgrcv_p50_us"), "0.75"),
        CallRow("semop", "calls", lone("semop"), ratio("semop_p50_us"), ""),
        CallRow("semop-floor", "calls", lone("semop"), ratio("semop_p50_us"), "1.25", columns=("default",), against_floor=True),
        CallRow("busy-set", "calls", lone("hot-set"), ratio("semop_per_s"), "4", seconds=1),
        load("requests", 16, 1, "1@5", ("default", "delay")),
        load("requests", 16, 2, "1, none dropped"),
        load("requests", 150, 1, "1"),
        load("mix", 150, 1, "1@5"),
    ]


class CallTable:
    def __init__(self, rows: list[CallRow], options: argparse.Namespace, testbed: Testbed) -> None:
        self.rows = rows
        self.failed = False
        self._options = options
        self._testbed = testbed
        self._columns = [column for column in ("default", "delay") if column in options.columns]
        self._runs = 0

    def fill(self, deadline: float) -> None:
        cells = [(row, column) for row in self.rows for column in self._columns if column in row.columns]
        for row, column in sorted(cells, key=lambda cell: (cell[0].scenario.nodes, cell[1])):
            patience = min(PATIENCE, deadline - time.monotonic())
            delay_ms = self._options.delay_ms if column == "delay" else 0
            try:
                row.cells[column] = self._cell(row, delay_ms, patience) if patience > 0 else "skip"
            except (TimeoutError, subprocess.TimeoutExpired):
                row.cells[column] = "cut"
                self._testbed.discard()
            except CommandFailed as error:
                print(f"{row.name}, {column}: {error}", file=sys.stderr)
                row.cells[column] = "FAILED"
                self._testbed.discard()
                self.failed = True

    def _cell(self, row: CallRow, delay_ms: float, patience: float) -> str:
        options = self._options
        self._runs += 1
        scenario = replace(row.scenario, remote_home=row.scenario.remote_home and not options.any_home)
        seconds = max(0.1, row.seconds * options.length)
        seed = 1000 * options.seed + self._runs  # New keys, whose shards no earlier run has moved.
        settings = Settings(seconds, row.multiplier, 16, seed, options.peer, [], patience, options.binaries)
        cluster = self._testbed.cluster(scenario.nodes, delay_ms)
        reference: Target = scenario.reference
        with tempfile.TemporaryDirectory(prefix="keyspan-bench-") as folder:
            ours = measure_on(cluster, scenario, "keyspan", 0, settings, Path(folder)).figures
            if row.against_floor:
                return row.show(ours, self._floor(seconds))
            with KernelBeside(cluster) as kernel:
                return row.show(ours, measure_on(kernel, scenario, reference, row.shards, settings, Path(folder)).figures)

    def _floor(self, seconds: float) -> Figures:
        """Of three hops between agents that poll and keep no state."""
        lone = ["--nodes=3", "--callers=1", "--rate=0", "--sleeping=0", "--polls", f"--seconds={min(seconds, 20)}"]
        report = run_checked([self._options.binaries / "held-floor", *lone]).stdout
        return {"semop_p50_us": float(dict(re.findall(r"(\w+)=(\S+)", report))["p50_us"])}

    def lines(self) -> list[list[str]]:
        cells = [[row.name, *(row.cells.get(column, "-") for column in self._columns), row.goal] for row in self.rows]
        return [["ours/theirs", *self._columns, "goal"], *cells]
