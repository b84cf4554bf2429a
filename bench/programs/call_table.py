"""The table of calls, in raw round trips."""

import argparse
import itertools
import json
import statistics
from dataclasses import asdict, dataclass
from typing import Any, Protocol

from catalog import Program, first_key
from timing import Run, RunFailed

ROW = "{:<28}{:>9}{:>7}{:>7}{:>9}{:>8}{:>7}{:>10}{:>10}{:>9}"
TEAM_OBJECTS = 2  # As in lib/ipc.c.
Trips = dict[str, float]  # Seconds, by pairs of nodes. "ahead N" is the lead of a node's clock over the first's.


class Places(Protocol):
    names: list[str]  # Of the nodes.
    objects: list[Any]  # As an agent listed them when the last row's timed part ended.

    def on_cluster(self, program: Program) -> Run: ...
    def round_trips(self) -> Trips: ...


@dataclass
class Timed:
    run: Run
    trip: float
    far_trip: float  # The same for the node whose calls take longest.


def timed_nodes(row: Program, nodes: int) -> range:
    """The nodes whose calls a step waits for."""
    if any(word in row.name for word in ("contended", "barrier", "last-arrival")):
        return range(nodes)
    return range(2 if row.name == "calls-request" else 1)


def time_row(row: Program, options: argparse.Namespace, places: Places, surveys: list[Trips]) -> Timed:
    """The row's round trip is the mean over the pairs of machines on its calls' ways through their chains."""
    run = places.on_cluster(row)
    team = range(first_key(row, options.seed), first_key(row, options.seed) + TEAM_OBJECTS)
    chains = [one["chain"] for one in places.objects if one["kind"] != "segment" and one["key"] not in team]
    surveys.append(places.round_trips())
    before, after = surveys[-2:]
    trips = {pair: (before[pair] + after[pair]) / 2 for pair in before}
    ways = [
        [
            trips[f"{min(pair)} {max(pair)}"]
            for chain in chains
            for pair in itertools.pairwise([node, *map(places.names.index, chain), node])
            if pair[0] != pair[1]
        ]
        for node in timed_nodes(row, len(places.names))
    ]
    if "late_node" in run.figures:
        run.figures = time_last_wake(run.figures, trips)
    any_pair = [[trip for pair, trip in trips.items() if not pair.startswith("ahead")]]
    ways = ways if chains else any_pair
    return Timed(run, statistics.mean(itertools.chain(*ways)), statistics.mean(max(ways, key=sum)))


def time_last_wake(figures: dict[str, float], trips: Trips) -> dict[str, float]:
    """Puts each node's times on the clock of the one that arrives last."""
    late = trips.get(f"ahead {figures['late_node']:.0f}", 0)
    rounds: dict[str, float] = {}
    for name, time in figures.items():
        if name.startswith("passed"):
            _, number, node = name.split()
            rounds[number] = max(rounds.get(number, 0), time - trips.get(f"ahead {node}", 0) + late)
    return {"p50": statistics.median(rounds.values()), "p99": max(rounds.values())}


def format_row(name: str, runs: list[Timed]) -> str:
    runs = sorted(runs, key=lambda timed: timed.run.figures["p50"] / timed.trip)
    middle = runs[len(runs) // 2]

    def cell(figure: str, unit: float, digits: int = 2, timed: Timed = middle) -> str:
        return f"{timed.run.figures[figure] / unit:.{digits}f}" if figure in timed.run.figures else "-"

    slowest = cell("p50", runs[-1].trip, timed=runs[-1])
    far = cell("p50", middle.far_trip)
    trips = (cell("p50", middle.trip), slowest, far, cell("p99", middle.trip), cell("at_first", middle.trip))
    times = (cell("p50", 1e-6, 0), f"{middle.trip * 1e6:.0f}")
    return ROW.format(name, *times, *trips, cell("stall", 1e-3, 1), f"{middle.run.steady:.2f}")


def time_calls(options: argparse.Namespace, places: Places, prints: bool = True) -> int:
    """Runs the chosen rows, and returns the exit status."""

    def say(line: str) -> None:
        if prints:
            print(line, flush=True)

    say(ROW.format("", "p50 us", "r us", "p50 r", "slowest", "far r", "p99 r", "at first", "stall ms", "seconds"))
    results: dict[str, list[Timed]] = {}
    surveys = [places.round_trips()]
    for row in options.programs:
        try:
            results[row.name] = [time_row(row, options, places, surveys) for _ in range(options.repeats)]
            say(format_row(row.name, results[row.name]))
        except RunFailed as error:
            say(f"{row.name:<28}{error}")
    if prints and options.json:
        options.json.write_text(json.dumps({name: list(map(asdict, runs)) for name, runs in results.items()}))
    return 0 if len(results) == len(options.programs) else 1
