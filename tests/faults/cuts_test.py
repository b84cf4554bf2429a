"""The network drops packets."""

import pytest
from recording import chains_of_sets, status_from, wait_for


def others(run, *nodes):
    return ",".join(str(node) for node in range(run.cluster.nodes) if node not in nodes)


@pytest.mark.parametrize("who", ["leader", "member"])
def test_a_node_is_cut_off(scenario, who):
    run = scenario()
    victim = run.leader() if who == "leader" else 4
    run.isolate(victim, lambda: run.cluster.drill("cut", victim))
    run.work(2)
    run.heal()
    run.rejoin(victim)
    run.verdict(killed=[victim], lost_pages=0)


@pytest.mark.parametrize("direction", ["mute", "deaf"])
def test_the_leader_is_cut_off_one_way(scenario, direction):
    run = scenario()
    victim = run.leader()
    with run.fault("endanger", victim):
        run.cluster.drill("cut", victim if direction == "mute" else others(run, victim), "--one-way")
        run.up.remove(victim)
        run.await_expulsion(victim)
        run.work(2)
        run.heal()
    run.rejoin(victim)
    run.verdict(killed=[victim], lost_pages=0)


@pytest.mark.parametrize("pair", ["members", "members_one_way", "member_and_leader"])
def test_two_nodes_cannot_reach_each_other(scenario, pair):
    run = scenario()
    other = run.leader() if pair == "member_and_leader" else 3
    with run.fault("disturb", 4, other):
        run.cluster.drill("cut", 4, "--from", other, *(["--one-way"] if pair == "members_one_way" else []))
    run.work(6)
    # The cut is never healed, so every call of the audit, and every process's last, gets round it.
    run.verdict(killed=[], lost_pages=0)


def test_no_third_node_reaches_both(scenario):
    run = scenario()
    lone, neighbour, far = [node for node in run.up if node != run.leader()][-3:]
    before = run.incarnations()

    def expelled():
        return [node for node, incarnation in run.incarnations().items() if incarnation != before[node]]

    with run.fault("endanger", lone):
        run.cluster.drill("cut", lone, "--from", others(run, lone, neighbour))
        run.cluster.drill("cut", neighbour, "--from", far)
        wait_for("an expulsion", expelled)
        run.work(2)
        run.heal()
    run.await_whole()
    assert expelled() == [lone]
    run.rejoin(lone)
    run.verdict(killed=[lone], lost_pages=0)


def test_a_minority_holds_both_copies(scenario):
    run = scenario(nodes=6)
    minority = next(chain for chain in chains_of_sets(run.cluster).values() if sum(n < 3 for n in chain) < 2)
    with run.fault("endanger", *minority):
        run.cluster.drill("cut", ",".join(map(str, minority)))
        run.await_expulsion(*minority)
        run.work(2)
        shards = run.status(*minority)["shards"]
        assert shards["waiting"] > 0 and shards["lost"] == 0
        run.heal()
    run.rejoin(*minority)
    run.verdict(killed=minority, lost_pages=0)


def test_the_whole_network_is_down_for_30_seconds(scenario):
    run = scenario()
    before = run.incarnations()
    with run.fault("disturb"):
        run.cluster.drill("blackout")
    wait_for("every node to freeze", lambda: all(status_from(run.cluster, node)["frozen"] for node in run.up))
    run.work(27)
    run.heal()
    run.verdict(killed=[], lost_pages=0)
    assert run.incarnations() == before
