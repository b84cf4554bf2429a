"""Faults under programs that the tracer serves."""

from pathlib import Path

import pytest
import recording
from support import program_of

RECORDERS = [
    "history-record-static",  # has shortcuts into the resident shim
    "history-record-static-pie",  # stops at every call
    "history-record-suspect",  # has a library with an inline call, so it does from its first shmat
]


def family(pid):
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return [pid, *(found for child in children for found in family(child))]


@pytest.fixture(params=RECORDERS)
def run(request, scenario, monkeypatch):
    monkeypatch.setattr(recording, "RECORDER", request.param)
    made = scenario()
    programs = [Path(f"/proc/{pid}") for pid in family(program_of(made._recorders[0]))]
    if "static" not in request.param:
        programs = [program for program in programs if "SYSV" in (program / "maps").read_text()]
    assert programs and not any("TracerPid:\t0\n" in (program / "status").read_text() for program in programs)
    return made


def test_nodes_crash_under_traced_programs(run):
    leader = run.leader()
    victims = [leader, max(set(run.up) - {leader})]
    for victim in victims:
        run.crash(victim)
        run.await_whole()
        run.restart(victim)
        run.rejoin(victim)
        run.await_voters()
        run.work()
    run.verdict(killed=victims)


def test_traced_programs_are_frozen_and_cut_off(run):
    with run.fault("disturb"):
        run.cluster.drill("blackout")
    recording.wait_for("the freeze", lambda: all(recording.ask(run.cluster, n, "status")["frozen"] for n in run.up))
    run.heal()
    run.await_whole()
    run.work()
    run.isolate(4, lambda: run.cluster.drill("cut", 4))
    run.work()
    run.heal()
    run.rejoin(4)
    run.verdict(killed=[4], lost_pages=0)
