"""A read-only attachment is a private mapping, in which a driver's long pin leaves copies that go stale."""

import pytest
from localcluster import eventually
from puppet import Puppet

SHM_RDONLY = 0o10000


# No driver is at hand, and a store makes the same copy.
@pytest.mark.parametrize("node", [0, 1], ids=["same node", "other node"])
def test_a_process_is_told_when_its_private_copy_goes_stale(cluster, node):
    writer = Puppet(cluster, node)
    copier, bystander = (Puppet(cluster, 0, SHM_RDONLY) for _ in range(2))
    assert copier.ask("load", 700) == bystander.ask("load", 700) == 0
    assert copier.ask("raw-make-writable", 700) == 0
    copier.ask("store", 700, 6)
    writer.ask("store", 700, 7)
    eventually(lambda: "They are stale" in copier.errors())
    assert bystander.ask("load", 700) == 7
    assert bystander.errors() == ""
