"""The table of calls, in raw round trips."""

import argparse
import json
import statistics
from dataclasses import asdict

from catalog import PAIRS
from timing import Places, Run, RunFailed

ROW = "{:<28}{:>9}{:>7}{:>9}{:>7}{:>10}{:>10}{:>9}"


def format_row(name: str, runs: list[Run], trip: float) -> str:
    def cell(figure: str, unit: float, digits: int = 2) -> str:
        found = [run.figures[figure] for run in runs if figure in run.figures]
        return f"{statistics.median_high(found) / unit:.{digits}f}" if found else "-"

    slowest = max(run.figures["p50"] for run in runs) / trip
    seconds = statistics.median_high(run.steady for run in runs)
    trips = (cell("p50", trip), f"{slowest:.2f}", cell("p99", trip), cell("at_first", trip))
    return ROW.format(name, cell("p50", 1e-6, 0), *trips, cell("stall", 1e-3, 1), f"{seconds:.2f}")


def time_calls(options: argparse.Namespace, places: Places, prints: bool = True) -> int:
    """Runs the chosen rows, and returns the exit status."""

    def say(line: str) -> None:
        if prints:
            print(line, flush=True)

    trips = places.over_tcp(PAIRS).figures
    say("round trips in us: " + ", ".join(f"{name} {1e6 * time:.0f}" for name, time in trips.items()))
    say(ROW.format("", "p50 us", "p50 r", "slowest", "p99 r", "at first", "stall ms", "seconds"))
    results: dict[str, list[Run]] = {}
    for program in options.programs:
        try:
            results[program.name] = [places.on_cluster(program) for _ in range(options.repeats)]
            say(format_row(program.name, results[program.name], trips["p50"]))
        except RunFailed as error:
            say(f"{program.name:<28}{error}")
    if prints and options.json:
        rows = {name: list(map(asdict, runs)) for name, runs in results.items()}
        options.json.write_text(json.dumps({"round_trips": trips, "rows": rows}))
    return 0 if len(results) == len(options.programs) else 1
