"""A job's phases, from its log, and the lines that say where their time went."""

import math
import statistics
from collections import Counter
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field

from job_meter import WAITS, Samples

LEAST_SAMPLES = 4  # In a phase, for its shares to be shown.


@dataclass(frozen=True)
class Task:
    pid: int
    began: float
    ended: float


@dataclass
class Phase:
    name: str
    began: float
    ended: float
    tasks: list[Task] = field(default_factory=list)  # None if the master works alone.

    @property
    def seconds(self) -> float:
        return self.ended - self.began


def read_phases(log: str, cut_at: float) -> list[Phase]:
    """Both jobs write `phase NAME PASS at TIME`, and `worker PID ... began TIME ... TIME` for each task."""
    phases: list[Phase] = []
    for words in map(str.split, log.splitlines()):
        if words[:1] == ["phase"]:
            if phases:
                phases[-1].ended = float(words[4])
            if words[1] == "stop":
                break
            phases.append(Phase(words[1] + words[2].lstrip("0"), float(words[4]), cut_at))
        elif words[:1] == ["worker"] and "began" in words:
            phases[-1].tasks.append(Task(int(words[1]), float(words[words.index("began") + 1]), float(words[-1])))
    return phases


def brief(value: float) -> str:
    return f"{value:.{0 if value >= 100 else 1 if value >= 10 else 2}f}"


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def bucket_quantile(buckets: Counter[int], share: float) -> float:
    """In ms. Bucket i ends at 2^i µs, and its times are taken to be even on a scale of ratios."""
    rank = share * buckets.total()
    for bucket, count in sorted(buckets.items()):
        if rank <= count:
            return float(2 ** (bucket - 1 + rank / count) / 1000)
        rank -= count
    return math.nan


def describe_requests(meter: Samples) -> str:
    times = [
        f"{name} {brief(bucket_quantile(buckets, 0.5))}/{brief(bucket_quantile(buckets, 0.99))}/{buckets.total()}"
        for name in ("semop", "msgsnd", "msgrcv", "faults")
        if (buckets := meter.buckets.get(name)) and buckets.total()
    ]
    counts = meter.counters
    totals = f"{counts['page_misses']} misses, {counts['page_visits']} visits, {brief(counts['bytes_sent'] / 1e9)} GB sent"
    return f"p50 ms/p99 ms/count, sleep included: {', '.join(times)}\n{totals}; most nodes suspected: {meter.most_suspected}"


class PhaseReport:
    HEADING = (
        "phase: kernel s | half, 90%, all nodes done | to 90%, cores' %: computing sending disk idle"
        " | workers' or master's %: running, no core, pages, locks, msgsnd, rest"
    )

    def __init__(self, meter: Samples, cores: int, workers: int) -> None:
        self._meter = meter
        self._cores = cores
        self._workers = workers

    def _last_tasks(self, phase: Phase) -> dict[str, Task]:
        """Of each node."""
        in_order = sorted(phase.tasks, key=lambda task: task.ended)
        return {self._meter.node_of.get(task.pid, "unknown"): task for task in in_order}

    def _shares(self, start: float, end: float, processes: int, nodes: Collection[str] | None = None) -> dict[str, float]:
        """Of the time of that many processes. The rest is mostly a wait for the next message, or for the log."""
        pids = None if nodes is None else self._meter.host_pids(nodes)
        owners: dict[str, Iterable[object] | None] = {"running": pids, "no core": pids, **{kind: nodes for kind in WAITS}}
        whole = max(end - start, 1e-6) * processes
        shares = {kind: self._meter.seconds(kind, start, end, whose) / whole for kind, whose in owners.items()}
        return {**shares, "rest": max(0, 1 - sum(shares.values()))}

    def marks(self, phase: Phase) -> list[float]:
        """When half, 90% and all of the nodes had finished. A phase of the master's has only its end."""
        ends = [task.ended for task in self._last_tasks(phase).values()]
        return [quantile(ends, 0.5), quantile(ends, 0.9), phase.ended] if ends else [phase.ended]

    def last_nodes(self, phase: Phase) -> list[str]:
        """The tenth that finished last."""
        last_tasks = self._last_tasks(phase)
        return sorted(last_tasks, key=lambda node: last_tasks[node].ended)[-math.ceil(len(last_tasks) / 10) :]

    def line(self, phase: Phase, on_kernel: Phase) -> str:
        marks = self.marks(phase)
        line = f"{phase.name}: {brief(on_kernel.seconds)} | {' '.join(brief(mark - phase.began) for mark in marks)}"
        start, end = phase.began, min(marks[len(marks) // 2], self._meter.last_whole)
        if self._meter.samples(start, end) < LEAST_SAMPLES:
            return line
        busy = [self._meter.seconds(kind, start, end) / (end - start) / self._cores for kind in ("running", "sending", "disk")]
        groups = ([*busy, max(0, 1 - sum(busy))], self._shares(start, end, self._workers if on_kernel.tasks else 1).values())
        return " | ".join([line, *(" ".join(f"{100 * share:.0f}" for share in group) for group in groups)])

    def tail(self, phase: Phase) -> str:
        """Compares the last tenth of the nodes with all of them."""
        last_tasks, last = self._last_tasks(phase), self.last_nodes(phase)
        began = statistics.median(last_tasks[node].began for node in last)
        took = statistics.median(last_tasks[node].ended - last_tasks[node].began for node in last)
        usual = statistics.median(task.ended - task.began for task in phase.tasks)
        theirs = [task for task in phase.tasks if self._meter.node_of.get(task.pid, "unknown") in last]
        work = len(theirs) / len(last) / (len(phase.tasks) / len(last_tasks))
        why = "they got the last orders"
        if took > 1.5 * usual:
            shares = self._shares(began, began + took, 1, last)
            del shares["rest"]
            most = max(shares, key=shares.__getitem__)
            why = f"slow tasks, {shares[most] / max(sum(shares.values()), 1e-9):.0%} '{most}'"
        times = f"last tasks began at {brief(began - phase.began)} and took {brief(took)} s (usual {brief(usual)})"
        return f"{phase.name}, last {len(last)}: {why}; {times}; they did {work:.2f} of a node's share"
