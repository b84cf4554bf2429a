"""The suite is only evidence about a cluster if, on Linux, its image survives the death of any worker."""

import os
import random
import signal
import struct
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import pytest
from depthmig_job import DepthmigJob
from localcluster import BareKernel, LocalCluster, eventually, run_checked

SMALL = DepthmigJob(workers=4, passes=2, shots=60, traces=10, sections=3, lines=2)


def objects_left(machines):
    return [line for line in machines.run(0, ["ipcs"]).stdout.splitlines() if line.startswith("0x")]


def run(job, machines, folder):
    with machines:
        result = job.run(machines, folder)
        assert not objects_left(machines)
    assert result.deaths == 0
    return result.checksum


def workers_of(master):
    return [int(pid) for pid in run_checked(["pgrep", "-P", master.pid], check=False).stdout.split()]


def test_image_is_the_same_for_any_workers_and_on_a_cluster(tmp_path):
    right = run(replace(SMALL, workers=1), BareKernel(), tmp_path)
    assert run(replace(SMALL, workers=9), BareKernel(), tmp_path) == right
    assert run(SMALL, LocalCluster(3), tmp_path) == right
    log = (tmp_path / "log").read_text().splitlines()
    assert sum(line.startswith("worker") for line in log) == SMALL.passes * SMALL.shots
    assert not [line for line in log if line.split()[0] not in ("worker", "phase", "checksum")]


def control_block(master):
    """The first worker's state, and whether a sum is under way. shared.f90 has the layout."""
    maps = [line.split()[0].split("-") for line in Path(f"/proc/{master.pid}/maps").read_text().splitlines() if "SYSV" in line]
    start = min((int(end, 16) - int(start, 16), int(start, 16)) for start, end in maps)[1]
    with open(f"/proc/{master.pid}/mem", "rb", buffering=0) as memory:
        memory.seek(start)
        doing, begun, finished = struct.unpack("28x20s32736x20000s20000s", memory.read(72784))
    return doing.decode().strip(), begun != finished


def start_migrating(job, kernel, folder):
    master = job.start(kernel, folder)
    eventually(lambda: "phase migrate" in (folder / "log").read_text())
    return master


@pytest.mark.parametrize("state", [("migrating", False), ("stacking", True)])
def test_image_survives_a_worker_that_is_killed_in(tmp_path, state):
    job = replace(SMALL, workers=1, shots=3000, traces=1)  # A tenth of its time is in the middle of a sum.
    right = run(replace(job, workers=4), BareKernel(), tmp_path)
    with BareKernel() as kernel:
        master = start_migrating(job, kernel, tmp_path)
        [worker] = workers_of(master)

        def stops_there():
            os.kill(worker, signal.SIGCONT)
            time.sleep(random.uniform(0, 0.001))
            os.kill(worker, signal.SIGSTOP)
            eventually(lambda: ") T " in Path(f"/proc/{worker}/stat").read_text(), pause=0.001)
            return control_block(master) == state

        eventually(stops_there, pause=0)
        os.kill(worker, signal.SIGKILL)
        result = job.finish(master, tmp_path, 300)
    assert (result.checksum, result.deaths) == (right, 1)
    assert ("the pass is run again" in (tmp_path / "log").read_text()) == state[1]


def test_image_survives_workers_that_are_killed_at_random(tmp_path):
    job = replace(SMALL, shots=400)
    right = run(job, BareKernel(), tmp_path)
    with BareKernel() as kernel:
        master = start_migrating(job, kernel, tmp_path)
        for _ in range(30):
            time.sleep(random.uniform(0, 0.02))
            with suppress(IndexError, ProcessLookupError):
                os.kill(random.choice(workers_of(master)), signal.SIGKILL)
        assert job.finish(master, tmp_path, 300).checksum == right
        assert not objects_left(kernel)


def test_an_interrupted_master_removes_its_objects(tmp_path):
    with BareKernel() as kernel:
        master = start_migrating(replace(SMALL, shots=100_000), kernel, tmp_path)
        master.terminate()
        assert master.wait(60) == 128 + signal.SIGTERM
        eventually(lambda: not objects_left(kernel), what="the workers to end and detach")
