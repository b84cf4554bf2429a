"""A program keeps the lock of its address space, as a fork of a large heap does. Nobody else may notice."""

import json
import select
import time

import pytest
from localcluster import eventually
from puppet import Puppet

PAST_THE_LEASE = 4


@pytest.mark.parametrize("heap_megabytes", [1, 4096])
def test_a_fork_that_outlasts_the_lease(folder, cluster, heap_megabytes):
    forker, neighbour, remote = Puppet(cluster, 0, file=folder / "file"), Puppet(cluster, 0), Puppet(cluster, 1)
    assert forker.ask("grow", 0, heap_megabytes) == 0
    assert forker.ask("churn", 1, 11) == 11
    gate = folder.with_suffix(".gate")
    gate.touch()
    try:
        assert forker.ask("read-file-under-lock", 0) == 0
        eventually(folder.with_suffix(".waiting").exists)
        forker.tell("load-in-child", 1)
        value, end = 11, time.monotonic() + PAST_THE_LEASE
        while time.monotonic() < end:
            assert remote.ask("load", 1) == value
            assert remote.ask("store", 1, value + 1) == value + 1
            assert neighbour.ask("load", 1) == value + 1
            value = neighbour.ask("store", 1, (value + 2) % 100)
        cluster.run(0, ["sh", "-c", "ipcmk -S 1 && ipcs -m"])
        assert not select.select([forker.process.stdout], [], [], 0)[0], "the fork did not wait"
    finally:
        gate.unlink()
    assert forker.answer() == value
    assert forker.ask("store", 1, 123) == 123
    assert remote.ask("load", 1) == 123
    assert "expelled" not in (cluster.directory / "node0" / "log").read_text()


def test_a_profile_does_not_wait_for_the_lock(folder, cluster):
    def sites(seconds):
        report = json.loads(cluster.keyspan("profile", "--seconds", seconds, "--json").stdout)
        assert report["silent_nodes"] == []
        return [row["sites"] for row in report["waits"] if row["cause"] == "receive"]

    forker = Puppet(cluster, 0, file=folder / "file")
    assert forker.ask("await-message", 0) == 0
    eventually(lambda: any(sites(0.1)))
    gate = folder.with_suffix(".gate")
    gate.touch()
    try:
        assert forker.ask("read-file-under-lock", 0) == 0
        eventually(folder.with_suffix(".waiting").exists)
        forker.tell("load-in-child", 1)
        eventually(lambda: sites(0.1) == [[]])  # the wait is counted, but its stack is out of reach
        assert sites(PAST_THE_LEASE) == [[]]
    finally:
        gate.unlink()
    assert forker.answer() == 0
    eventually(lambda: any(sites(0.1)))
    assert "expelled" not in (cluster.directory / "node0" / "log").read_text()
