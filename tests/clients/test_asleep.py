"""Whoever has seen a process asleep in /proc finds that its call has taken effect."""

import errno
import subprocess
import sys
from pathlib import Path

import pytest
from localcluster import BIN, BareKernel, LocalCluster

CLIENTS = Path(BIN).parent / "tests/clients"

# Says its pid, and starts the child once it is told to. It does not sleep meanwhile.
GATE = """
import os, sys
print(os.getpid(), flush=True)
while not os.path.exists(sys.argv[1]):
    pass
os.execv(sys.argv[2], sys.argv[2:])
"""


@pytest.fixture(scope="module", params=["kernel", "cluster"])
def machines(request):
    with BareKernel() if request.param == "kernel" else LocalCluster(3) as made:
        yield made


@pytest.mark.parametrize("program", ["watcher", "watcher-static"])
@pytest.mark.parametrize("call", ["shmat", "semop", "msgrcv"])
def test_a_sleeping_child_has_made_its_call(machines, program, call):
    assert machines.run(0, [CLIENTS / program, call, 200]).stdout == "0\n"


@pytest.mark.parametrize("program", ["watcher", "watcher-static"])
@pytest.mark.parametrize("case", ["several", "done", "faults"])
def test_earlier_calls_and_page_faults_are_no_sleep(machines, program, case):
    assert machines.run(0, [CLIENTS / program, case, 30]).stdout == "0\n"


@pytest.mark.parametrize(("parent", "child"), [("watcher", "watcher-static"), ("watcher-static", "watcher")])
@pytest.mark.parametrize("case", ["shmat", "semop", "several"])
def test_parent_and_child_may_be_linked_differently(machines, parent, child, case):
    assert machines.run(0, [CLIENTS / parent, case, 30, "read", CLIENTS / child]).stdout == "0\n"


@pytest.mark.parametrize("reader", ["fscanf", "status", "pread", "readv", "bytes"])
def test_each_way_to_read_the_state(machines, reader):
    assert machines.run(0, [CLIENTS / "watcher", "several", 30, reader]).stdout == "0\n"


def test_a_watcher_on_another_node(machines, tmp_path):
    for attempt in range(5):
        made = machines.run(0, ["ipcmk", "--semaphore=2"]).stdout.split()[-1]
        gate = tmp_path / str(attempt)
        command = [sys.executable, "-c", GATE, gate, CLIENTS / "watcher", "child", "several", made]
        child = machines.start(0, command, stdout=subprocess.PIPE)
        pid = child.stdout.readline().strip()
        script = f'touch "$0"; exec "$1" parent several {made} {pid}'
        machines.run(1 % machines.nodes, ["sh", "-c", script, gate, CLIENTS / "watcher"])
        assert child.wait(timeout=30) == errno.EIDRM
