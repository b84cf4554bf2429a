"""What only a Keyspan cluster can tell: where its objects live, and what its agents cost."""

import json
import os
import socket
import statistics
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from localcluster import CommandFailed, LocalCluster

CREATE_OBJECTS = """
import ctypes, sys
libc = ctypes.CDLL(None)
for key in range(int(sys.argv[2]), int(sys.argv[3])):
    assert (libc.semget(key, 1, 0o1600) if sys.argv[1] == "set" else libc.msgget(key, 0o1600)) >= 0
"""


def remote_keys(cluster: LocalCluster, callers: int, kind: str, count: int, seed: int, seat: int | None) -> list[int]:
    """Keys of sets or queues that the first `callers` nodes would hold no copy of.

    With a `seat`, the last of those nodes has that place in each chain instead.
    """
    first = (1 << 30) + seed % (1 << 29)
    tries = count * (callers + 1 if seat is None else 2 * cluster.nodes) + 100
    cluster.run(0, [sys.executable, "-c", CREATE_OBJECTS, kind, first, first + tries])
    with socket.socket(socket.AF_UNIX) as admin:
        admin.connect(str(cluster.directory / "node0/run/admin.sock"))
        admin.sendall(b'{"command": "objects"}\n')
        objects = json.loads(admin.makefile().readline())["objects"]
    cluster.run(0, ["ipcrm", "--all"])
    if seat is not None:
        callers -= 1
        objects = [found for found in objects if found["chain"][seat] == f"node{callers}"]
    near = {f"node{node}" for node in range(callers)}
    keys = sorted(found["key"] for found in objects if near.isdisjoint(found["chain"]))
    if len(keys) < count:
        raise CommandFailed("too few objects have a remote home; use more nodes")
    return keys[:count]


@dataclass(frozen=True)
class Sample:
    wall: float
    cpu: list[float]  # Seconds used by each agent.


class AgentMeter:
    """Follows the CPU time and the memory of a cluster's agents."""

    def __init__(self, cluster: LocalCluster) -> None:
        records = (cluster.directory / f"node{node}/agent.pid" for node in range(cluster.nodes))
        self._pids = [int(record.read_text().split()[0]) for record in records]
        self._samples: list[Sample] = []

    def sample(self) -> None:
        # This is clock_getcpuclockid, which Python lacks.
        self._samples.append(Sample(time.time(), [time.clock_gettime(~pid << 3 | 2) for pid in self._pids]))

    def figures(self, start: float, seconds: float) -> dict[str, float]:
        """From the samples in that span of wall time, if there are enough."""
        inside = [sample for sample in self._samples if start <= sample.wall <= start + seconds]
        if len(inside) < 2:
            return {}
        first, last = inside[0], inside[-1]
        shares = [100 * (end - begin) / (last.wall - first.wall) for begin, end in zip(first.cpu, last.cpu)]
        pages = max(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in self._pids)
        return {
            "agent_cpu_mean_percent": statistics.mean(shares),
            "agent_cpu_max_percent": max(shares),
            "agent_memory_max_mb": pages * os.sysconf("SC_PAGE_SIZE") / 1e6,
        }
