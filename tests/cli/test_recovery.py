"""After shards are lost, the documented steps give the memory back, hide nothing, and leave nothing for later."""

from support import *

NODES = 6


def objects(cluster, node):
    return cluster.ask_agent(node, "objects")["objects"]


def holders(listed):
    return [int(name.removeprefix("node")) for name in listed["chain"]]


def lose_and_accept(cluster, victims, witness):
    cluster.drill("cut", ",".join(map(str, victims)))
    for node in victims:
        cluster.drill("crash", node)
    cluster.drill("heal")
    for node in victims:
        cluster.drill("restart", node)

    def is_whole(lost):
        status = cluster.ask_agent(witness, "status")
        return [node["state"] for node in status["nodes"]] == ["up"] * NODES and not status["shards"]["waiting"] and bool(status["shards"]["lost"]) == lost

    eventually(lambda: is_whole(lost=True))
    cluster.keyspan("recover", "--node", witness, "accept-loss")
    eventually(lambda: is_whole(lost=False))


def test_accept_loss_removes_the_spaces_of_a_lost_directory_by_itself():
    with LocalCluster(NODES) as cluster:
        cluster.run(0, [*PERL, "msgctl($id, 0, 0) while ($id = msgget(++$key, IPC_CREAT | 0600)) % 1024"])
        victims = holders(objects(cluster, 0)[0])
        witness = next(node for node in range(NODES) if node not in victims)
        # It calls no other shard than its queue's, since a call of shard 0 would hide the bug.
        script = "$| = 1; @ids = grep { $_ % 1024 } map { msgget($_, IPC_CREAT | 0600) } 1..50; print qq(\\n); print 0 + grep({ msgctl($_, 2, $got) } @ids), qq(\\n) while <STDIN>"
        job = cluster.start(witness, [*PERL, script], env=os.environ | {"KEYSPAN_SPACE": "job"}, **PIPES)
        read_line(job.stdout)

        def queues():
            os.write(job.stdin.fileno(), b"\n")
            return int(read_line(job.stdout))

        assert queues() > 40
        lose_and_accept(cluster, victims, witness)
        eventually(lambda: queues() == 0, 30)
