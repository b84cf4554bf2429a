"""Samples what a running job's processes and its cluster's agents spend their time on."""

import abc
import bisect
import json
import os
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Container, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any, Self

from localcluster import CommandFailed, LocalCluster

SHORTEST_PERIOD = 0.05
PROGRAMS = ("imaging", "depthmig", "migworker")
WAITS = {"pages": "faults", "locks": "semop", "msgsnd": "msgsnd"}  # Each is a histogram of the agents'.


class Series:
    """A total that only grows."""

    def __init__(self) -> None:
        self.times: list[float] = []
        self.totals: list[float] = []

    def at(self, moment: float) -> float:
        after = bisect.bisect(self.times, moment)
        if after in (0, len(self.times)):
            return self.totals[after and -1] if self.totals else 0
        share = (moment - self.times[after - 1]) / (self.times[after] - self.times[after - 1])
        return self.totals[after - 1] + share * (self.totals[after] - self.totals[after - 1])


def cpu_seconds(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | 2)  # This is clock_getcpuclockid, which Python lacks.


class Samples:
    """A series has a kind and an owner.

    `running` and `no core` belong to a program's pid on the host, `sending` to that of one of Keyspan's processes,
    WAITS to a node's name, and `disk` to a core.
    """

    def __init__(self) -> None:
        self.node_of: dict[int, str] = {}  # By the pids that the job sees.
        self.last_whole = 0.0  # When all workers were last seen alive.
        self.buckets: dict[str, Counter[int]] = {}  # Of each histogram, over all nodes.
        self.counters: Counter[str] = Counter()
        self.most_suspected = 0
        self._series: dict[str, dict[object, Series]] = defaultdict(lambda: defaultdict(Series))
        self._job_pids: dict[int, int] = {}

    def seconds(self, kind: str, start: float, end: float, owners: Iterable[object] | None = None) -> float:
        series = self._series[kind]
        return sum(series[owner].at(end) - series[owner].at(start) for owner in list(series if owners is None else owners))

    def samples(self, start: float, end: float) -> int:
        times = next(iter(self._series["disk"].values())).times
        return bisect.bisect(times, end) - bisect.bisect(times, start)

    def host_pids(self, nodes: Container[str]) -> list[int]:
        return [host for host, pid in self._job_pids.items() if self.node_of.get(pid, "") in nodes]


class Meter(Samples, abc.ABC):
    """Follows the processes whose current folder is `folder`, from a thread, for the length of a `with` block."""

    def __init__(self, folder: Path, workers: int) -> None:
        super().__init__()
        self._folder = str(folder)
        self._workers = workers
        self._activity: dict[str, Any] = {}
        self._ended = threading.Event()
        self._thread = threading.Thread(target=self._follow)

    def __enter__(self) -> Self:
        self._sample()
        self._thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._ended.set()
        self._thread.join()
        self._sample()
        for activity in self._activity.values():
            self.counters.update(activity["counters"])
            for name, times in _histograms(activity).items():
                self.buckets.setdefault(name, Counter()).update(dict(enumerate(times["buckets"])))

    def _follow(self) -> None:
        """Takes at most a fifth of a core, but does not queue for it behind the job."""
        os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), -15)
        cost = 0.0
        while not self._ended.wait(max(SHORTEST_PERIOD, 4 * cost)):
            began = time.thread_time()
            self._sample()
            cost = time.thread_time() - began

    def _add(self, kind: str, owner: object, total: float) -> None:
        series = self._series[kind][owner]
        series.times.append(time.time())
        series.totals.append(total)

    def _sample(self) -> None:
        began, programs = time.time(), 0
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with suppress(OSError):  # It has ended.
                if os.readlink(f"/proc/{pid}/cwd") == self._folder:
                    programs += self._sample_process(pid)
        if programs > self._workers:
            self.last_whole = began
        cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
            if name in cores:
                self._add("disk", name, int(ticks[4]) / os.sysconf("SC_CLK_TCK"))
        self._sample_agents()

    def _sample_process(self, pid: int) -> bool:
        """Returns whether it is one of the job's."""
        program = Path(os.readlink(f"/proc/{pid}/exe")).name
        if program.startswith("keyspan"):
            self._add("sending", pid, cpu_seconds(pid))
        elif program in PROGRAMS:
            if pid not in self._job_pids:
                self._job_pids[pid] = _job_pid(pid)
            running, queued, _ = Path(f"/proc/{pid}/schedstat").read_text().split()
            self._add("running", pid, int(running) / 1e9)
            self._add("no core", pid, int(queued) / 1e9)
        return program in PROGRAMS

    @abc.abstractmethod
    def _sample_agents(self) -> None:
        """Calls `_sample_agent` for each."""

    def _sample_agent(self, node: str, pid: int, activity: Any) -> None:
        self._add("sending", pid, cpu_seconds(pid))
        self._activity[node] = activity
        self.most_suspected = max(self.most_suspected, activity["gauges"]["nodes_suspected"])
        histograms = _histograms(activity)
        for kind, name in WAITS.items():
            self._add(kind, node, histograms.get(name, {}).get("seconds", 0))


class JobMeter(Meter):
    """For a job on a local cluster."""

    def __init__(self, cluster: LocalCluster, folder: Path, workers: int) -> None:
        super().__init__(folder, workers)
        self._cluster = cluster

    def _sample_agents(self) -> None:
        cluster = self._cluster
        for node in range(cluster.nodes):
            with suppress(OSError, ValueError):  # Its agent has ended.
                agent = int((cluster.directory / f"node{node}/agent.pid").read_text().split()[0])
                self._sample_agent(f"node{node}", agent, cluster.ask_agent(node, "activity"))
        # Every worker is in place once the first lock is taken.
        if not self.node_of and sum(each["calls"]["semop"]["count"] for each in self._activity.values()) > 1:
            with suppress(CommandFailed):
                self.node_of = {each["pid"]: each["node"] for each in json.loads(cluster.keyspan("ps", "--json").stdout)}


def _histograms(activity: Any) -> dict[str, Any]:
    """Older builds have none of faults."""
    return {**activity["calls"], **{name: activity[name] for name in activity.keys() & {"faults"}}}


def _job_pid(pid: int) -> int:
    """The last of a process's pids, which is the one in its own namespace."""
    fields = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return int(fields["NSpid"].split()[-1])
