"""Where a job's time went on separate machines, beside the least that those machines need."""

import statistics
from collections.abc import Iterable, Sequence
from dataclasses import replace
from typing import Any

from job_phases import LEAST_SAMPLES, Phase, PhaseReport, brief, describe_requests, quantile, read_phases
from machine_meter import ASLEEP, JoinedSamples

REWRITTEN = 2 / 3  # Of the model, by an update.
BYTES_OF_A_COLUMN = 384 * 4  # Of the image.


def spread(values: Iterable[float], unit: str) -> str:
    ordered = sorted(values)
    return f"{brief(statistics.median(ordered))} {unit} ({brief(ordered[0])} to {brief(ordered[-1])})"


def percents(shares: dict[str, float]) -> str:
    return ", ".join(f"{name} {100 * share:.0f}" for name, share in shares.items())


class MachinesReport:
    """The first record is that of the master's machine."""

    def __init__(self, records: Sequence[dict[str, Any]]) -> None:
        self._first = records[0]
        self._machines = {record["samples"]["node"]: record for record in records}
        self._samples = JoinedSamples([record["samples"] for record in records])
        self._cores = sum(record["cores"] for record in records)
        self._job = self._first["job"]
        self._phases = read_phases(self._first["log"], self._first["ended"])
        self._report = PhaseReport(self._samples, self._cores, self._job["workers"])
        self._alone = {node: {one.name: one.seconds for one in read_phases(record["alone"], 0)} for node, record in self._machines.items()}

    def _each(self, figure: str) -> list[float]:
        return [record[figure] for record in self._machines.values()]

    def _least(self, phase: Phase) -> tuple[float, float]:
        """Seconds of computing, and of sending. They could overlap, so the larger is the limit."""
        model, times = self._job["model_mb"] * 2**20, [alone[phase.name] for alone in self._alone.values()]
        if phase.tasks:
            moved = model * (REWRITTEN if phase.name.startswith("update") else 1)
            return statistics.harmonic_mean(times), moved / sum(self._each("ring_rate"))
        if phase.name == "load":
            return min(times) * len(times), model / self._first["fan_rate"]
        return times[0], self._job["width"] * BYTES_OF_A_COLUMN / self._first["fan_rate"]

    def _machine_lines(self) -> list[str]:
        least = {phase.name: self._least(phase) for phase in self._phases}
        took, limit = sum(phase.seconds for phase in self._phases), sum(max(parts) for parts in least.values())
        trip = statistics.median(self._each("round_trip"))
        in_a_row = sum(max(*least[phase.name], len(phase.tasks) * trip) for phase in self._phases)
        return [
            f"{brief(took)} s, {brief(took / limit)} times the least, {brief(limit)} s;"
            f" {brief(in_a_row)} s if each of the master's orders takes a round trip",
            "computing/sending s: " + ", ".join(f"{name} {'/'.join(map(brief, parts))}" for name, parts in least.items()),
            f"{self._cores} cores; a machine's share of a pass, alone: {spread((one['migrate1'] for one in self._alone.values()), 's')}",
            f"round trip {spread((1e3 * trip for trip in self._each('round_trip')), 'ms')}, the master's {brief(1e3 * self._first['round_trip'])};"
            f" all sending at once {spread((rate / 1e6 for rate in self._each('ring_rate')), 'MB/s')};"
            f" the master to several {brief(self._first['fan_rate'] / 1e6)} MB/s",
        ]

    def _core_shares(self, start: float, end: float, nodes: Sequence[str]) -> dict[str, float]:
        """`other` is busy time outside the job, the agent and the meter: the network's stack and tunnels."""
        samples, whole = self._samples, (end - start) * sum(self._machines[node]["cores"] for node in nodes)
        shares = {"job": samples.seconds("running", start, end, samples.host_pids(nodes)) / whole}
        shares |= {kind: samples.seconds(kind, start, end, nodes) / whole for kind in ("agent", "meter")}
        shares["other"] = max(0, samples.seconds("busy", start, end, nodes) / whole - sum(shares.values()))
        shares["stolen"] = samples.seconds("stolen", start, end, nodes) / whole
        return {**shares, "idle or disk": max(0, 1 - sum(shares.values()))}

    def _program_shares(self, start: float, end: float, pids: Sequence[int]) -> dict[str, float]:
        kinds = ["running", "no core", *self._samples.sleeps()]
        shares = {kind.removeprefix(ASLEEP): self._samples.seconds(kind, start, end, pids) / (end - start) / len(pids) for kind in kinds}
        return {kind: share for kind, share in shares.items() if share >= 0.005}

    def _detail(self, phase: Phase) -> list[str]:
        """Up to the 90% mark."""
        samples, nodes, marks = self._samples, list(self._machines), self._report.marks(phase)
        start, end = phase.began, marks[len(marks) // 2]
        if samples.samples(start, end) < LEAST_SAMPLES:
            return []
        agents = (100 * samples.seconds("agent", start, end, [node]) / (end - start) for node in nodes)
        sent = (samples.seconds("bytes_sent", start, end, [node]) / (end - start) / 1e6 for node in nodes)
        counts = (f"{samples.seconds(kind, start, phase.ended):.0f} {kind}" for kind in ("page_misses", "page_visits"))
        lines = [
            f"{phase.name}, all cores' %: {percents(self._core_shares(start, end, nodes))}",
            f"  the master's machine's: {percents(self._core_shares(start, end, nodes[:1]))}",
            f"  the master's %: {percents(self._program_shares(start, end, [samples.master]))}",
            f"  an agent: {spread(agents, '% of a core')}, {spread(sent, 'MB/s')}",
            f"  the whole phase: {', '.join(counts)}, {brief(samples.seconds('bytes_sent', start, phase.ended) / 1e9)} GB",
        ]
        return lines + self._worker_lines(phase, end) if phase.tasks else lines

    def _worker_lines(self, phase: Phase, end: float) -> list[str]:
        workers = sorted({task.pid for task in phase.tasks})
        orders = sorted(task.began - phase.began for task in phase.tasks)
        times = [task.ended - task.began for task in phase.tasks]
        last = self._report.last_nodes(phase)
        alone = {node: times_alone["migrate1"] for node, times_alone in self._alone.items()}
        slowness = statistics.median(alone[node] for node in last) / statistics.median(alone.values())
        return [
            f"  workers' %: {percents(self._program_shares(phase.began, end, workers))}",
            f"  every worker had an order at {brief(orders[len(workers) - 1])} s, and the last went at {brief(orders[-1])} s;"
            f" from order to report: p50 {brief(quantile(times, 0.5))} s, p99 {brief(quantile(times, 0.99))} s",
            f"  {self._report.tail(phase)}",
            f"  alone, they took {brief(slowness)} of the median machine's time; their cores' %: {percents(self._core_shares(phase.began, end, last))}",
        ]

    def lines(self) -> list[str]:
        sizes = " ".join(f"{name} {size}" for name, size in self._job.items())
        limits = [replace(phase, ended=phase.began + max(self._least(phase))) for phase in self._phases]
        return [
            f"imaging on {len(self._machines)} machines, {sizes}: {self._first['answer']}",
            *self._machine_lines(),
            PhaseReport.HEADING.replace("kernel s", "least s"),
            *map(self._report.line, self._phases, limits),
            describe_requests(self._samples),
            *(line for phase in self._phases for line in self._detail(phase)),
        ]
