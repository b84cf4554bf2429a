"""The agent follows the mappings of a process whose threads change them, and fork, at the same time."""

import errno
import subprocess

import pytest
from localcluster import BIN, BareKernel, LocalCluster


@pytest.mark.parametrize("mode", ["moves", "forks-beside-changes", "fork-beside-exec"])
@pytest.mark.parametrize("machines", [BareKernel, LocalCluster])
def test_threads_change_mappings_at_once(machines, mode):
    with machines(3) as made:
        made.run(0, [BIN / "memory_mover", mode])


def test_a_crowd_with_thousands_of_attachments_does_not_get_its_node_expelled():
    with LocalCluster(3) as cluster:
        crowd = cluster.start(0, [BIN / "memory_mover", "crowd"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        segment = int(crowd.stdout.readline())
        stat = f"shmctl({segment}, 2, $status) or die; print unpack('x88 Q', $status)"
        assert cluster.run(1, ["perl", "-e", stat]).stdout == "251"
        crowd.stdin.close()
        assert crowd.wait(timeout=120) == 0


def test_a_remap_at_the_limit_of_attachments_loses_nothing():
    script = """$segment = shmget(0, 4096, 0600);
        $attached = syscall 30, 0 + $segment, 0, 0 for 1 .. 8192;
        $private = syscall 9, 0, 4096, 3, 0x22, -1, 0;
        for $address ($attached, $private) {
            print syscall(30, 0 + $segment, $address, 040000) == $address ? 0 : 0 + $!, " ";
            print unpack("C", unpack "P1", pack "Q", $address), " ";
        }"""
    with LocalCluster(1) as cluster:
        assert cluster.run(0, ["perl", "-e", script]).stdout.split() == ["0", "0", str(errno.ENOMEM), "0"]
