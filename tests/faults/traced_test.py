"""Faults under programs that the tracer serves."""

from pathlib import Path

import pytest
import recording

# The first has shortcuts into the resident shim. The second stops at every call.
RECORDERS = ["history-record-static", "history-record-static-pie"]


def descendants(pid):
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return [found for child in children for found in (child, *descendants(child))]


@pytest.fixture(params=RECORDERS)
def run(request, scenario, monkeypatch):
    monkeypatch.setattr(recording, "RECORDER", request.param)
    made = scenario()
    programs = descendants(made._recorders[0].pid)
    assert len(programs) > 3
    assert [pid for pid in programs if "TracerPid:\t0\n" in Path(f"/proc/{pid}/status").read_text()] == []
    return made


def test_nodes_crash_under_static_programs(run):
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


def test_static_programs_are_frozen_and_cut_off(run):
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
