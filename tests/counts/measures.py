"""The counts that the guards limit: of whole programs on a local cluster, and of calls in the simulator."""

import argparse
import os
import random
import tempfile
import tomllib
from collections.abc import Callable
from pathlib import Path

from catalog import CONTENTION, HELD_OUT, SETS, Program, launches
from depthmig_job import DepthmigJob
from imaging_job import ImagingJob
from localcluster import BIN, LocalCluster, run_checked
from timing import add_up, execute

Counts = dict[str, float]

NODES, RANKS_PER_NODE = 3, 2
CORES = 4
PROGRAMS = Path(os.environ.get("KEYSPAN_PROGRAMS", BIN)).resolve()  # For counting an older build with newer programs.
PATIENCE = 300
SEEDS = range(1, 6)
LIMITS = Path(__file__).with_name("limits.toml")


def keep_to_few_cores() -> None:
    """Races, and so counts, depend on how many processes run at once. This makes all machines alike."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, random.sample(cores, min(CORES, len(cores))))


def totals(cluster: LocalCluster) -> Counts:
    return add_up([cluster.ask_agent(node, "activity")["counters"] for node in range(cluster.nodes)])


def for_each_step(counted: Counts, steps: int) -> Counts:
    """A page is pinned when nodes take it often enough in a second, so visits alone would measure the machine's speed.

    A visit is one trip, and a miss is two with its save. Their sum is the same whether or not the page is pinned.
    """
    misses, visits = counted["page_misses"] / steps, counted["page_visits"] / steps
    return {"steps": steps, "misses": misses, "trips": 2 * misses + visits, "bytes": counted["bytes_sent"] / steps}


def plain(program: Program, size: float, length: float = 0.06) -> Callable[[LocalCluster], Counts]:
    def count(cluster: LocalCluster) -> Counts:
        shape = argparse.Namespace(binaries=PROGRAMS / "programs", size=size, length=length, seed=1, deal=None)
        commands = [cluster.command(*launch) for launch in launches(program, shape, NODES, RANKS_PER_NODE)]
        run = execute(commands, PATIENCE, lambda: totals(cluster))
        return for_each_step(run.counters, run.steps)

    return count


def whole(job: DepthmigJob | ImagingJob) -> Callable[[LocalCluster], Counts]:
    """A step is a shot, and the set-up counts too."""

    def count(cluster: LocalCluster) -> Counts:
        with tempfile.TemporaryDirectory(prefix="keyspan-test-") as folder:
            if isinstance(job, ImagingJob):
                job.write_model(Path(folder))
            before = totals(cluster)
            job.run(cluster, Path(folder), timeout=PATIENCE)
            return for_each_step({name: total - before[name] for name, total in totals(cluster).items()}, job.shots * job.passes)

    return count


def lazily(count: Callable[[LocalCluster], Counts]) -> Callable[[LocalCluster], Counts]:
    return lambda cluster: count(cluster.with_run_options("--saves", "lazy"))


# With a tenth of its data, a silence gains this program no more than a stall can cost it.
SIZES = {"scatter-alone": 1.0}
PROGRAM_ROWS = {
    "imaging": whole(ImagingJob(workers=6, model_mb=8, shots=12, receivers=4, fork=True, binaries=PROGRAMS)),
    "depthmig": whole(DepthmigJob(workers=6, passes=2, shots=30, traces=30, sections=2, lines=2, binaries=PROGRAMS)),
    # Those of CONTENTION spin for a fixed time, so their counts are times.
    **{program.name: plain(program, SIZES.get(program.name, 0.1)) for program in SETS["all"] + HELD_OUT if program not in CONTENTION},
}
LAZY = ("depthmig", "stencil2d-zero", "stencil3d-zero", "stencil-fortran", "farm", "pipeline", "transpose")
PROGRAM_ROWS |= {f"{name}-lazy": lazily(PROGRAM_ROWS[name]) for name in LAZY}


def read_limits() -> dict[str, dict[str, Counts]]:
    """By table and row."""
    return tomllib.loads(LIMITS.read_text())


def excess(counts: Counts, limits: Counts) -> dict[str, str]:
    return {name: f"{counts[name]:.4g} > {limit:.4g}" for name, limit in limits.items() if counts[name] > limit}


def call_rows() -> list[str]:
    return run_checked([BIN / "counts-calls"]).stdout.split()


def count_calls(row: str, seed: int) -> Counts:
    lines = run_checked([BIN / "counts-calls", row, seed], timeout=PATIENCE).stdout.splitlines()[:-1]  # The last is its verdict.
    return {name: float(value) for name, _, value in (line.rpartition(" ") for line in lines)}
