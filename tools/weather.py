"""Delay, loss, repeats and reordering between a local cluster's nodes, inside its own network namespace."""

import subprocess
from pathlib import Path
from typing import Self

from localcluster import BIN, CommandFailed, LocalCluster, Word


def inside(cluster: LocalCluster, *command: Word) -> list[str]:
    holder = (cluster.directory / "network.pid").read_text().split()[0]
    return ["nsenter", f"--net=/proc/{holder}/ns/net", *map(str, command)]


class Weather:
    """`options` go to faults-weather. It takes what `source` sends. The network is mended when the `with` block ends."""

    def __init__(
        self, cluster: LocalCluster, *options: Word, source: str = "all", mtu: int = 1500, binaries: Path = BIN
    ) -> None:
        command = inside(cluster, binaries / "faults-weather", *options, "--source", source, "--mtu", mtu)
        self._line = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        if not self.counts():
            raise CommandFailed("faults-weather ended as it started")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._line.communicate()

    def counts(self) -> list[int]:
        """Of the packets lost, repeated and late so far."""
        assert self._line.stdout
        print(file=self._line.stdin)
        return [int(count) for count in self._line.stdout.readline().split()]
