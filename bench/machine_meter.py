"""Samples one of many separate machines, and joins the samples of all."""

import os
import socket
import struct
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from job_meter import Meter, Samples, Series
from localcluster import ask_agent

ASLEEP = "asleep in "  # And then the kernel's function. Such a series belongs to a program.
COUNTED = ("bytes_sent", "page_misses", "page_visits")  # Like `agent`, `busy`, `stolen` and `meter`, of a node.


def _agent_pid(run_dir: Path) -> int:
    with socket.socket(socket.AF_UNIX) as agent:
        agent.connect(str(run_dir / "admin.sock"))
        return int(struct.unpack("3i", agent.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0])


class MachineMeter(Meter):
    """For a machine that runs one agent and its share of one job, so that all its cores' time can be told apart."""

    def __init__(self, node: str, run_dir: Path, folder: Path, workers: int) -> None:
        super().__init__(folder, workers)
        self._node = node
        self._run_dir = run_dir
        self._agent = _agent_pid(run_dir)
        self._master = 0
        self._asleep: dict[int, dict[str, float]] = defaultdict(lambda: defaultdict(float))
        self._last_seen: dict[int, float] = {}
        self._earlier = ask_agent(run_dir, "activity")

    def _sample_process(self, pid: int) -> bool:
        if not super()._sample_process(pid):
            return False
        now = time.time()
        if pid not in self._last_seen and b"\0master\0" in Path(f"/proc/{pid}/cmdline").read_bytes():
            self._master = self._job_pids[pid]
        if (function := Path(f"/proc/{pid}/wchan").read_text()) != "0":
            if function not in self._asleep[pid]:
                self._add(ASLEEP + function, pid, 0)
            self._asleep[pid][function] += now - self._last_seen.get(pid, now)
        for function, seconds in self._asleep[pid].items():
            self._add(ASLEEP + function, pid, seconds)
        self._last_seen[pid] = now
        return True

    def _sample_agents(self) -> None:
        activity = _since(self._earlier, ask_agent(self._run_dir, "activity"))
        self._sample_agent(self._node, self._agent, activity)
        self._add("agent", self._node, self._series["sending"][self._agent].totals[-1])
        for name in COUNTED:
            self._add(name, self._node, activity["counters"][name])
        ticks = Path("/proc/stat").read_text().split()[1:9]
        user, nice, system, _, _, interrupts, soft, stolen = (int(tick) / os.sysconf("SC_CLK_TCK") for tick in ticks)
        self._add("busy", self._node, user + nice + system + interrupts + soft)
        self._add("stolen", self._node, stolen)
        self._add("meter", self._node, time.process_time())

    def record(self) -> dict[str, Any]:
        """For JSON, once the `with` block has ended."""
        return {
            "node": self._node,
            "master": self._master,
            "last_whole": self.last_whole,
            "most_suspected": self.most_suspected,
            "counters": self.counters,
            "buckets": {name: list(counts.items()) for name, counts in self.buckets.items()},
            "pids": list(self._job_pids.items()),
            "series": [(kind, owner, *_packed(series)) for kind, all_of in self._series.items() for owner, series in all_of.items()],
        }


def _since(earlier: Any, now: Any) -> Any:
    """An agent's activity without what it did before this job."""

    def less(new: Any, old: Any) -> Any:
        if isinstance(new, dict):
            return {name: less(value, old[name]) for name, value in new.items()}
        return list(map(less, new, old)) if isinstance(new, list) else new - old

    return {"gauges": now["gauges"], **{name: less(now[name], earlier[name]) for name in ("calls", "faults", "counters")}}


def _packed(series: Series) -> tuple[list[float], list[float]]:
    return [round(moment, 3) for moment in series.times], [round(total, 4) for total in series.totals]


class JoinedSamples(Samples):
    """The records of all machines. Programs go by the pids that the job sees, which differ across the cluster."""

    def __init__(self, records: Sequence[dict[str, Any]]) -> None:
        super().__init__()
        self.master: int = max(record["master"] for record in records)
        self.last_whole = min(record["last_whole"] for record in records)
        self.most_suspected = max(record["most_suspected"] for record in records)
        for record in records:
            node, pids = record["node"], dict(record["pids"])
            self.node_of.update(dict.fromkeys(pids.values(), node))
            self.counters.update(record["counters"])
            for name, counts in record["buckets"].items():
                self.buckets.setdefault(name, Counter()).update(dict(counts))
            for kind, owner, times, totals in record["series"]:
                series = self._series[kind][node if owner == node else (node, owner) if kind == "sending" else pids.get(owner, (node, owner))]
                series.times, series.totals = times, totals
        self._job_pids = {pid: pid for pid in self.node_of}

    def sleeps(self) -> list[str]:
        return [kind for kind in self._series if kind.startswith(ASLEEP)]
