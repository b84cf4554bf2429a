"""A local cluster that many runs share, since starting one takes longer than a short run."""

from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Self

from localcluster import BareKernel, LocalCluster, Word, eventually
from weather import Weather, inside

# With Ethernet's 1,500 bytes, a run would mostly time the program that delays the packets.
JUMBO_MTU = 65000


class KernelBeside(BareKernel):
    """The bare kernel, in a cluster's network."""

    def __init__(self, cluster: LocalCluster) -> None:
        super().__init__()
        self._cluster = cluster

    def command(self, node: int, program: Sequence[Word]) -> list[str]:
        return inside(self._cluster, *super().command(node, program))


class Testbed:
    """Keeps the last cluster that was asked for, while it is clean."""

    def __init__(self, binaries: Path, up_options: Sequence[Word] = ()) -> None:
        self._up_options = up_options
        self._binaries = binaries
        self._stack = ExitStack()
        self._kept: dict[tuple[int, float], LocalCluster] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.discard()

    def discard(self) -> None:
        self._kept.clear()
        self._stack.close()

    def cluster(self, nodes: int, delay_ms: float = 0) -> LocalCluster:
        """One with no object and no process."""
        kept = self._kept.get((nodes, delay_ms))
        if kept and _comes_clean(kept):
            return kept
        self.discard()
        cluster = self._stack.enter_context(LocalCluster(nodes, self._up_options))
        if delay_ms:
            self._stack.enter_context(Weather(cluster, "--delay-ms", delay_ms, mtu=JUMBO_MTU, binaries=self._binaries))
        self._kept[nodes, delay_ms] = cluster
        return cluster


def _comes_clean(cluster: LocalCluster) -> bool:
    def is_clean() -> bool:
        gauges = [cluster.ask_agent(node, "activity")["gauges"] for node in range(cluster.nodes)]
        sound = all(each["serving"] and not each["processes"] for each in gauges)
        return sound and cluster.ask_agent(0, "objects").get("objects") == []

    try:
        return bool(eventually(is_clean, patience=1 + cluster.nodes / 20))
    except OSError:  # That includes a time-out.
        return False
