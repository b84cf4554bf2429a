"""The agent warns of a process that has missed the cluster's objects by starting outside Keyspan."""

import re

from localcluster import BareKernel
from support import *


class ClusterOn(LocalCluster):
    """Its machine has an IPC namespace of its own."""

    def __init__(self, machine):
        super().__init__(1)
        self.machine = machine

    def keyspan(self, subcommand, *arguments, **options):
        return self.machine.run(0, [BIN / "keyspan", subcommand, "--dir", self.directory, *arguments], **options)


def warnings(cluster):
    found = re.findall(r'made a (.*) with key (\w+) outside Keyspan, and the space "(.*?)"', log(cluster, 0))
    return sorted((int(key, 16), kind, space) for kind, key, space in found)


def test_each_object_whose_key_the_job_has_too_is_reported_once():
    shared = "semget 1, 1, 01600; msgget -2, 01600; shmget 3, 1, 01600; semget 0, 1, 0600;"
    with BareKernel() as machine, ClusterOn(machine) as cluster:
        cluster.keyspan("space", "create", "others", "--owner", 65534)
        for space, script in [("default", shared + "semget 4, 1, 01600"), ("job", "shmget 5, 1, 01600"), ("others", "msgget 6, 01600")]:
            cluster.run(0, ["perl", "-e", script], env=os.environ | {"KEYSPAN_SPACE": space})
        machine.run(0, ["perl", "-e", shared + "msgget $_, 01600 for 4, 6, 7; shmget 5, 1, 01600"])
        expected = [(1, "semaphore set", "default"), (3, "segment", "default"), (5, "segment", "job"), (2**32 - 2, "message queue", "default")]
        eventually(lambda: len(warnings(cluster)) >= len(expected))

        cluster.run(0, ["perl", "-e", "msgget 7, 01600"])  # the machine's came first
        late = (7, "message queue", "default")
        eventually(lambda: late in warnings(cluster))
        assert warnings(cluster) == sorted([*expected, late])
