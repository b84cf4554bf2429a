"""Faults while a dead voter's seat changes hands, and a leader that must hand over."""

import os
import re
import signal

import pytest
from recording import members, wait_for
from weather import Weather

SWAP = re.compile(r"the agent at (\S+) becomes a voter, in place of")


@pytest.mark.parametrize("fault", ["crash", "stall"])
@pytest.mark.parametrize("role", ["newcomer", "leader", "follower"])
def test_a_swap_of_voters_is_interrupted_in_slow_weather(scenario, role, fault):
    run = scenario(nodes=6, config="copies = 3\n")
    run.await_voters()
    status = run.status()
    leader = run.leader()
    follower, dead = (node for node, member in members(status).items() if member["voter"] and node != leader)
    nodes = {member["address"]: node for node, member in members(status).items()}
    log = run.cluster.directory / f"node{leader}/log"
    old = len(log.read_text())

    # The swap takes two round trips, which the delay makes long enough to hit.
    with Weather(run.cluster, "--delay-ms", 20), run.fault("disturb", *run.up):
        run.crash(dead)
        swap = wait_for("the swap", lambda: SWAP.search(log.read_text(), old), pause=0.001)
        victim = {"newcomer": nodes[swap[1]], "leader": leader, "follower": follower}[role]
        with run.fault("endanger", victim):
            os.kill(status["local"][victim]["agent_pid"], signal.SIGSTOP)
        if fault == "stall":
            run.work(1.5)
            run.cluster.drill("resume", victim)
        else:
            run.crash(victim)

    if fault == "crash" and role != "newcomer":  # two of three voters are down, so the council may wait for them
        run.work(2)
        for node in (victim, dead):
            run.restart(node)
        run.rejoin(victim, dead)
    run.await_voters()
    run.await_whole()
    last = run.leader()  # only a sound council survives this
    run.crash(last)
    killed = run.verdict()["nodes_that_lost_programs"]
    assert {dead, last} <= set(killed) <= {dead, last, victim}


def test_a_leader_that_reaches_one_voter_hands_over(scenario):
    run = scenario(nodes=7)
    leader = run.leader()
    friend = next(node for node, member in members(run.status()).items() if member["voter"] and node != leader)
    with run.fault("disturb", *run.up):
        run.cluster.drill("cut", leader, "--from", ",".join(str(n) for n in run.up if n not in (leader, friend)))
    wait_for("another leader", lambda: run.leader() != leader)
    run.work(5)
    run.verdict(killed=[], lost_pages=0)  # the cut stays
