"""A node that is slow, or that an operator names, gives up its shards and goes on running programs."""

from localcluster import LocalCluster
from support import *
from weather import Weather

SEND = "msgsnd(msgget($_, IPC_CREAT | 0600), pack('l! a*', 1, $_), 0) or die for 1..50"
RECEIVE = "for (1..50) { msgrcv(msgget($_, 0), $text, 9, 0, 04000) or die qq($_: $!); substr($text, 8) == $_ or die }"


def member(cluster, node):
    return cluster.ask_agent(0, "status")["nodes"][node]


def test_an_operator_relieves_a_node_and_calls_that_off():
    with LocalCluster(3) as cluster:
        cluster.run(0, [*PERL, SEND])
        assert cluster.keyspan("relieve", "--node", 2).stdout == "node2 holds no shard\n"
        assert "node2 is relieved of its shards: an operator asked for that" in cluster.keyspan("status").stdout
        assert cluster.ask_agent(2, "activity")["gauges"]["nodes_relieved"] == 1
        cluster.run(2, [*PERL, RECEIVE])

        refused = cluster.keyspan("relieve", "node1", check=False)
        assert refused.returncode == 1 and "fewer than 2 nodes" in refused.stderr

        cluster.keyspan("relieve", "node2", "--cancel")
        eventually(lambda: member(cluster, 2)["copies"] > 2000, pause=0.2)


def test_the_council_relieves_a_distant_node():
    with LocalCluster(4) as cluster:
        cluster.run(0, [*PERL, SEND])
        with Weather(cluster, "--delay-ms", 80, source=member(cluster, 3)["address"].partition(":")[0]):
            relieved = lambda node: node["relieved_because"] and node["copies"] == 0
            eventually(lambda: relieved(member(cluster, 3)), patience=180, pause=0.5)
            cluster.run(3, [*PERL, RECEIVE])
