"""Nodes lose power."""

import pytest
from recording import FIRST_SET_KEY, ask, chains_of_sets, members, wait_for


@pytest.mark.parametrize("place", ["home", "tail", "leader"])
def test_a_holder_dies_while_200_processes_are_blocked(scenario, place):
    run = scenario(holders=[0], sleepers=40, begin=False)
    run.set_up()
    if place == "leader":
        victim = run.leader()
    else:
        victim = chains_of_sets(run.cluster)[FIRST_SET_KEY + run.sets][0 if place == "home" else -1]
    run.holders = [victim]
    run.start(*run.up)
    run.work(2)
    run.crash(victim)
    run.await_expulsion(victim)
    run.await_whole()
    run.work(3)
    report = run.verdict(killed=[victim])
    assert report["sleepers_through_a_gate"] == 4 * 20


def await_suspicion(run, node):
    wait_for("suspicion", lambda: members(run.status())[node]["state"] != "up", pause=0.005)


def test_a_second_crash_during_repair_with_three_copies(scenario):
    run = scenario(nodes=6, config="copies = 3\n")
    run.crash(4)
    await_suspicion(run, 4)
    run.crash(run.leader())
    run.verdict(killed=set(range(6)) - set(run.up))


def test_a_second_node_stalls_during_repair_and_returns_with_the_last_copies(scenario):
    run = scenario()
    run.crash(4)
    run.isolate(3, lambda: run.cluster.drill("pause", 3))
    assert run.status()["shards"]["lost"] == 0
    run.cluster.drill("resume", 3)
    run.rejoin(3)
    run.verdict(killed=[3, 4])


def test_a_second_crash_just_after_repair(scenario):
    run = scenario()
    run.crash(4)

    def repaired():
        status = run.status()
        return members(status)[4]["copies"] == 0 and status["shards"]["repairing"] == 0

    wait_for("the repair", repaired, pause=0.005)
    run.crash(run.leader())
    run.verdict(killed=set(range(5)) - set(run.up))


@pytest.mark.parametrize("strict", ["false", "true"])
def test_every_node_crashes_in_turn(scenario, strict):
    run = scenario(nodes=4, config=f"[pages]\nstrict_saves = {strict}\n")
    for node in range(4):
        run.crash(node)
        if node % 2 == 0:  # the others come back before they are missed
            run.await_whole()
        run.restart(node)
        run.rejoin(node)
        run.await_voters()
        run.work(0.5)
    run.verdict(killed=range(4))


def test_two_holders_of_three_copies_crash_together(scenario):
    run = scenario(nodes=6, config="copies = 3\n")
    pairs = (pair for chain in chains_of_sets(run.cluster).values() for pair in (chain[:2], chain[1:]))
    victims = next(pair for pair in pairs if sum(node < 3 for node in pair) < 2)
    with run.fault("endanger", *victims):
        run.cluster.drill("cut", ",".join(map(str, victims)))  # so that neither helps to repair the other's shards
    for node in victims:
        run.crash(node)
    run.await_expulsion(*victims)
    run.verdict(killed=victims)


def test_most_of_the_council_crashes_and_restarts(scenario):
    run = scenario(config="copies = 3\n")
    with run.fault("endanger", 0, 1):
        run.cluster.drill("cut", "0,1")
    for voter in (0, 1):
        run.crash(voter)
    run.heal()
    wait_for("the others to freeze", lambda: all(ask(run.cluster, node, "status")["frozen"] for node in run.up))
    for voter in (0, 1):
        run.restart(voter)
    run.rejoin(0, 1)
    run.verdict(killed=[0, 1])
