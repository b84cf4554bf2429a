"""Delay, loss, repeats and reordering between a local cluster's nodes, inside its own network namespace."""

import subprocess
from typing import Self

from localcluster import BIN, LocalCluster, Word, run_checked

# What a node sends leaves by the device. What comes back in by it is delivered.
ROUTES = """
link set weather mtu 1500 txqueuelen 10000 up
route add default dev weather table 7
rule add priority 2 lookup local
rule add priority 1 from {source} iif lo lookup 7
rule delete priority 0
"""
SWITCHES = """
cd /proc/sys/net/ipv4/conf/weather
echo 1 | tee route_localnet accept_local
echo 0 | tee rp_filter ../all/rp_filter
"""


def inside(cluster: LocalCluster, *command: Word) -> list[str]:
    holder = (cluster.directory / "network.pid").read_text().split()[0]
    return ["nsenter", f"--net=/proc/{holder}/ns/net", *map(str, command)]


class Weather:
    """`options` go to faults-weather. It takes what `source` sends. The network is mended when the `with` block ends."""

    def __init__(self, cluster: LocalCluster, *options: Word, source: str = "all") -> None:
        command = inside(cluster, BIN / "faults-weather", *options)
        self._line = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        self.counts()
        run_checked(inside(cluster, "sh", "-ec", SWITCHES))
        run_checked(inside(cluster, "ip", "-batch", "-"), input=ROUTES.format(source=source))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._line.communicate()

    def counts(self) -> list[int]:
        """Of the packets lost, repeated and late so far."""
        assert self._line.stdout
        print(file=self._line.stdin)
        return [int(count) for count in self._line.stdout.readline().split()]
