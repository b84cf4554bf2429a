"""A firewall blocks TCP and passes UDP, so every lease is renewed and every ping answered."""

from types import SimpleNamespace

import pytest
from recording import members, run_checked, wait_for
from weather import inside


def address(run, node):
    return members(run.status())[node]["address"].partition(":")[0]


def block_tcp(run, packets):
    chain = f"type filter hook input priority 0; {packets} meta l4proto tcp counter drop;"
    run_checked([*inside(run.cluster, "nft"), f"table ip wall {{ chain in {{ {chain} }}; }}"])


def unblock_tcp(run):
    run_checked([*inside(run.cluster, "nft"), "delete table ip wall"])


@pytest.mark.parametrize("who", ["member", "leader"])
def test_a_firewall_passes_only_udp_to_one_node(scenario, who):
    run = scenario()
    before = run.incarnations()
    victim = run.leader() if who == "leader" else 4

    def expelled():
        return [node for node, incarnation in run.incarnations().items() if incarnation != before[node]]

    with run.fault("endanger", victim):
        block_tcp(run, f"ip daddr {address(run, victim)}")
        run.up.remove(victim)
        wait_for("an expulsion", expelled)
        assert run.leader() != victim
        unblock_tcp(run)
    run.rejoin(victim)
    assert expelled() == [victim]
    run.verdict(killed=[victim], lost_pages=0)


def test_a_node_that_can_dial_but_not_be_dialled_is_the_one_to_go(make_cluster):
    """It leads the council, so that a tie would spare it. With no load, only one node misses it."""
    cluster = make_cluster(nodes=5)
    cluster.run(4, ["perl", "-e", "defined msgget $_, 01600 or die for 1..60"])
    (leader,) = (node for node in cluster.status()["nodes"] if node["leader"])
    key = next(queue["key"] for queue in cluster.ask_agent(3, "objects")["objects"]
               if queue["chain"][0] == leader["name"] and "node4" not in queue["chain"])
    host, port = leader["address"].split(":")
    block_tcp(SimpleNamespace(cluster=cluster), f"ip daddr {host} tcp dport {port}")
    cluster.run(4, ["perl", "-e", f"msgsnd msgget({key}, 0), pack('q a6000', 1), 0 or die $!"], timeout=120)


def test_a_firewall_between_two_nodes_is_bypassed(scenario):
    run = scenario()
    with run.fault("disturb", 3, 4):
        block_tcp(run, f"ip saddr {address(run, 3)} ip daddr {address(run, 4)}")
    run.work(20)  # longer than it takes to expel one of them
    # The firewall stays, so the audit gets round it too.
    run.verdict(killed=[], lost_pages=0)
    assert "packets 0 " not in run_checked([*inside(run.cluster, "nft"), "list table ip wall"]).stdout
