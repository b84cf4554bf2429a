"""A read-only attachment is a private mapping, in which a driver's long pin leaves copies that go stale."""

import contextlib
import time

import pytest
from localcluster import BIN, LocalCluster, eventually
from puppet import Puppet

SHM_RDONLY = 0o10000


def make_a_copy(puppet, page):
    """No driver is at hand, and a forced store leaves the same copy."""
    assert puppet.ask("raw-make-writable", page) == 0
    puppet.ask("store", page, 0)
    assert puppet.ask("make-read-only", page) == 0


@pytest.mark.parametrize("node", [0, 1], ids=["same node", "other node"])
def test_a_process_is_killed_when_its_private_copy_goes_stale(cluster, node):
    writer = Puppet(cluster, node)
    copier, bystander = (Puppet(cluster, 0, SHM_RDONLY) for _ in range(2))
    assert copier.ask("load", 700) == bystander.ask("load", 700) == 0
    make_a_copy(copier, 700)
    writer.ask("store", 700, 7)
    assert writer.ask("release", 0) == 0
    with contextlib.suppress(BrokenPipeError):
        assert copier.ask("load", 700) is None
    eventually(lambda: "going stale" in copier.errors())
    assert bystander.ask("load", 700) == 7
    assert bystander.errors() == ""


def test_a_private_copy_of_a_page_that_stays_does_no_harm(cluster):
    writer, copier = Puppet(cluster, 0), Puppet(cluster, 0, SHM_RDONLY)
    assert copier.ask("load", 700) == 0
    make_a_copy(copier, 700)
    writer.ask("store", 720, 7)
    assert writer.ask("release", 0) == 0
    assert copier.ask("load", 720) == 7


def test_a_private_copy_hides_no_unsaved_write(cluster):
    writer, copier = Puppet(cluster, 0), Puppet(cluster, 0, SHM_RDONLY)
    copier.ask("load", 700)
    make_a_copy(copier, 700)
    writer.ask("store", 700, 7)
    with contextlib.suppress(BrokenPipeError):
        assert copier.ask("load", 700) in (7, None)


def test_a_process_is_killed_for_a_copy_of_a_page_that_never_goes_quiet(cluster):
    writer, copier = Puppet(cluster, 0), Puppet(cluster, 0, SHM_RDONLY)
    assert writer.ask("churn", 700, 7) == 7
    assert copier.ask("load", 700) == 7
    time.sleep(0.3)
    with contextlib.suppress(BrokenPipeError):
        copier.ask("raw-make-copy", 700)
    eventually(lambda: "going stale" in copier.errors())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: pinned-read-only-stale")
def test_a_copy_of_a_page_that_is_being_written_hides_no_write(cluster):
    writer = Puppet(cluster, 0)
    assert writer.ask("churn", 700, 0) == 0
    for value in range(1, 21):  # a sweep may come between the copy and the load
        copier = Puppet(cluster, 0, SHM_RDONLY)
        copier.ask("load", 700)
        with contextlib.suppress(BrokenPipeError):
            copier.ask("raw-make-copy", 700)
            writer.ask("store", 700, value)
            assert copier.ask("load", 700) in (value, None)


def test_looking_at_many_readers_does_not_stall_the_agent():
    with LocalCluster(3) as cluster:
        cluster.run(0, [BIN / "memory_audience", 600, 300])
