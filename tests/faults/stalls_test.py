"""Part of a node stops or dies while its programs spin on mapped pages, or its wall clock jumps."""

import os
import signal
import time
from pathlib import Path

import pytest
from recording import ask, wait_for
from support import set_clock

VICTIM = 3


def test_only_the_agent_stops(scenario):
    run = scenario()
    run.isolate(VICTIM, lambda: run.cluster.drill("pause", VICTIM))
    run.work(2)
    run.cluster.drill("resume", VICTIM)
    run.rejoin(VICTIM)
    run.verdict(killed=[VICTIM], lost_pages=0)


def test_the_agent_stops_for_less_than_its_lease(scenario):
    run = scenario(config="lease_ms = 10000\n")
    with run.fault("disturb", VICTIM):
        run.cluster.drill("pause", VICTIM)
        run.work(1)
        run.cluster.drill("resume", VICTIM)
    run.verdict(killed=[], lost_pages=0)


def test_most_of_the_council_stops(scenario):
    run = scenario()
    before = run.incarnations()
    with run.fault("disturb", 0, 1):
        for voter in (0, 1):
            run.cluster.drill("pause", voter)
        wait_for("the others to freeze", lambda: all(ask(run.cluster, node, "status")["frozen"] for node in (2, 3, 4)))
        run.work(2)
        for voter in (0, 1):
            run.cluster.drill("resume", voter)
    run.verdict(killed=[], lost_pages=0)
    assert run.incarnations() == before


def test_only_the_agent_is_killed(scenario):
    run = scenario()
    agent = run.pid(VICTIM, "agent")
    run.isolate(VICTIM, lambda: (os.kill(agent, signal.SIGKILL), time.sleep(0.01)))
    wait_for("its programs to end", lambda: not run.runs(VICTIM))
    run.verdict(killed=[VICTIM])


@pytest.mark.parametrize("how", [signal.SIGSTOP, signal.SIGKILL], ids=["stops", "is_killed"])
def test_only_the_warden(scenario, how):
    run = scenario()
    warden = run.pid(VICTIM, "warden")
    with run.fault("endanger", VICTIM):
        os.kill(warden, how)
        wait_for("its programs to end", lambda: not run.runs(VICTIM))
    run.rejoin(VICTIM)
    run.verdict(killed=[VICTIM], lost_pages=0)


def test_the_agent_and_the_warden_stop(scenario):
    run = scenario()
    warden = run.pid(VICTIM, "warden")
    run.isolate(VICTIM, lambda: (os.kill(warden, signal.SIGSTOP), run.cluster.drill("pause", VICTIM)))
    run.work(2)
    run.cluster.drill("resume", VICTIM)
    run.rejoin(VICTIM)
    run.verdict(killed=[VICTIM], lost_pages=0)


def test_wall_clocks_jump(scenario, monkeypatch):
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    with monkeypatch.context() as agents:
        agents.setenv("LD_PRELOAD", str(library))
        agents.setenv("FAKETIME_TIMESTAMP_FILE", "clock")  # in each agent's own folder
        agents.setenv("FAKETIME_CACHE_DURATION", "1")
        agents.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        run = scenario(begin=False)
    run.begin()
    before = run.incarnations()
    run.note("disturb")
    for jumps in (["+400d", "-400d", "+1h", "-1h", "+10"], ["-400d", "+400d", "-800d", "+800d", "-10"]):
        for node, jump in enumerate(jumps):
            set_clock(run.cluster, node, jump)
        run.work(4)
    assert run.incarnations() == before

    # Leases must also still end. The log of that shows that the leader really saw another year.
    run.crash(4)
    run.verdict(killed=[4])
    leader_log = (run.cluster.directory / f"node{run.leader()}/log").read_text().splitlines()
    expulsion = next(line for line in leader_log if "node4" in line and "is expelled" in line)
    assert abs(int(expulsion[:4]) - time.gmtime().tm_year) in (1, 2, 3)
