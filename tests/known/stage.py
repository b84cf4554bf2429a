"""What the tests of open bugs share."""

import contextlib
import os
import select
import sys

import pytest
from localcluster import BIN, LocalCluster
from support import configured
from test_ends import KEYS, OBSERVER, World

PROGRAMS = BIN.parent / "tests/known"
PYTHON = [sys.executable, "-B", "-c"]
LONG_LEASE = "lease_ms = 60000\n"

heavy = pytest.mark.skipif("KEYSPAN_HEAVY" not in os.environ, reason="set KEYSPAN_HEAVY=1 to run it")


class Stage(World):
    def objects(self, node=OBSERVER):
        return self.machines.ask_agent(node, "objects")["objects"]

    def queue(self, suits):
        """A queue whose chain suits. That is a list of nodes, with the head first."""
        while True:
            for _ in range(20):
                self.observer(f"libc.msgget({next(KEYS)}, 0o1600)")
            for found in self.objects():
                if suits([int(name.removeprefix("node")) for name in found["chain"]]):
                    return found["id"]


@contextlib.contextmanager
def stage(folder, nodes=4, settings=LONG_LEASE, kind=LocalCluster):
    """A cluster for one test, with an observer on node 0 and a victim on node 3."""
    with configured(folder, nodes, settings, kind=kind) as cluster:
        try:
            yield Stage(cluster, folder)
        finally:
            cluster.drill("heal")


def answers(puppet, seconds):
    return bool(select.select([puppet.link], [], [], seconds)[0])
