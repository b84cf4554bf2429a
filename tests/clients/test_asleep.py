"""Whoever has seen a process asleep in /proc finds that its call has taken effect."""

from pathlib import Path

import pytest
from localcluster import BIN, BareKernel, LocalCluster

CLIENTS = Path(BIN).parent / "tests/clients"


@pytest.fixture(scope="module", params=["kernel", "cluster"])
def machines(request):
    with BareKernel() if request.param == "kernel" else LocalCluster(3) as made:
        yield made


@pytest.mark.parametrize("program", ["watcher", "watcher-static"])
@pytest.mark.parametrize("call", ["shmat", "semop", "msgrcv"])
def test_a_sleeping_child_has_made_its_call(machines, program, call):
    assert machines.run(0, [CLIENTS / program, call, 200]).stdout == "0\n"
