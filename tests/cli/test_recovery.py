"""After shards are lost, the documented steps give the memory back, hide nothing, and leave nothing for later."""

import itertools
import signal

import pytest
from support import *
from test_leaving import await_rest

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
    assert cluster.ask_agent(witness, "status")["shards"]["lost"] == 0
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


def attach(key):
    return f"$| = 1; $at = shmat(shmget({key}, 0, 0), undef, 0);"


def test_lost_pages_stay_listed_until_cleared_and_orphans_are_freed_once_detached():
    pages, stride = 32768, 8
    with LocalCluster(NODES) as cluster:
        cluster.run(0, [*PERL, f"shmget($_, {pages} * 4096, IPC_CREAT | 0600) for 1..200"])
        homes = {each["key"]: each for each in objects(cluster, 0)}
        victims = next(set(holders(each)) for each in homes.values() if min(holders(each)) > 1)
        idle, used, *_ = [key for key, each in homes.items() if set(holders(each)) == victims]
        kept = next(key for key, each in homes.items() if set(holders(each)) != victims)
        fill = f"memwrite($at, 'x', $_ * 4096 * {stride}, 1) for 0..{pages // stride - 1};"
        # A write of the kernel's gives EFAULT where a load would give SIGBUS.
        count = f"open $sink, '+>', undef; print 0 + grep({{ syscall(1, fileno $sink, unpack('Q', $at) + $_ * 4096, 1) < 0 }} 0..{pages - 1}), qq(\\n)"
        for key in (idle, used, kept):
            cluster.run(0, [*PERL, attach(key) + fill])
        quietly = PIPES | {"stderr": subprocess.DEVNULL}
        user, survivor = (cluster.start(1, [*PERL, f"{attach(key)} print qq(\\n); while (<STDIN>) {{ {count} }}"], **quietly) for key in (used, kept))
        for program in (user, survivor):
            read_line(program.stdout)

        def unreadable(program):
            os.write(program.stdin.fileno(), b"\n")
            return int(read_line(program.stdout))

        def report():
            return eventually(lambda: (found := cluster.status()["pages"]) and not found["silent_shards"] and found)

        def listed():
            found = report()
            return sum(each["pages"] for each in found["lost"] + found.get("more_lost", []) if each["key"] == kept)

        lose_and_accept(cluster, sorted(victims), 0)
        lost, lost_by_user = unreadable(survivor), unreadable(user)
        assert 0 < lost == listed()
        eventually(lambda: report()["saved_pages"] == (2 * pages - lost - lost_by_user) // stride)
        assert cluster.ask_agent(1, "activity")["counters"]["lost_page_faults"] == lost + lost_by_user

        cluster.keyspan("recover", "--node", 0, "clear-pages", homes[kept]["id"])
        assert (unreadable(survivor), listed()) == (0, 0)

        user.communicate(timeout=PATIENCE)
        eventually(lambda: report()["saved_pages"] == (pages - lost) // stride)


def test_force_council_says_why_it_fails_and_then_works_though_half_of_the_other_nodes_died_with_the_voters():
    with LocalCluster(5) as cluster:
        cluster.drill("cut", 4)
        for node in (3, 0, 1, 2):
            cluster.drill("crash", node)
        cluster.drill("heal")
        eventually(lambda: cluster.ask_agent(4, "status")["frozen"])
        refused = cluster.keyspan("recover", "--node", 4, "force-council", check=False)
        assert refused.returncode == 1 and "127.1.0.103" in refused.stderr and "--minority" in refused.stderr
        assert cluster.ask_agent(4, "status")["frozen"]
        cluster.keyspan("recover", "--node", 4, "force-council", "--minority")
        assert comes_true(lambda: not cluster.ask_agent(4, "status")["frozen"], 8)


def test_force_council_is_not_misled_by_a_leader_that_has_just_lost_its_voters():
    with LocalCluster(5) as cluster:
        leader = int(cluster.ask_agent(0, "status")["leader"].partition(":")[0][-1])
        others = [cluster.ask_agent(node, "status")["agent_pid"] for node in range(3) if node != leader]
        for agent in others:
            os.kill(agent, signal.SIGKILL)
        cluster.keyspan("recover", "--node", leader, "force-council")
        eventually(lambda: sum(node["state"] == "expelled" for node in cluster.ask_agent(leader, "status")["nodes"]) == 2)


def test_accept_loss_fails_while_the_shards_only_wait():
    with LocalCluster(5) as cluster:
        assert cluster.keyspan("recover", "accept-loss").stdout.startswith("0 lost shards")
        cluster.drill("cut", "3,4")
        eventually(lambda: cluster.status()["shards"]["waiting"] > 0 and not cluster.status()["shards"]["repairing"])
        early = cluster.keyspan("recover", "accept-loss", check=False)
        assert early.returncode == 1 and "no shard is lost yet" in early.stderr


def test_accept_loss_also_takes_shards_that_are_lost_while_it_waits():
    def shards():
        return cluster.ask_agent(0, "status")["shards"]

    with LocalCluster(NODES) as cluster:
        await_rest(cluster, NODES)
        cluster.run(0, [*PERL, "msgget($_, IPC_CREAT | 0600) for 1..300"])
        chains = {frozenset(holders(each)) for each in objects(cluster, 0)}
        pairs = itertools.combinations([chain for chain in chains if 0 not in chain], 2)
        first, victims = next((one, one | other) for one, other in pairs if one & other and not {1, 2} <= one | other)
        cluster.drill("cut", ",".join(map(str, victims)))
        eventually(lambda: [node["state"] for node in cluster.ask_agent(0, "status")["nodes"]].count("expelled") == 3, 2 * PATIENCE)
        for node in first:
            cluster.keyspan("recover", "--node", 0, "forget", f"node{node}")
        early = eventually(lambda: shards()["lost"])

        agent = cluster.ask_agent(0, "status")["agent_pid"]
        os.kill(agent, signal.SIGSTOP)  # so that the command can be stopped between its question and the answer
        command = subprocess.Popen([BIN / "keyspan", "recover", "--dir", cluster.directory, "--node", "0", "accept-loss"], text=True, **PIPES)
        try:
            eventually(lambda: "poll" in Path(f"/proc/{command.pid}/wchan").read_text())
            command.send_signal(signal.SIGSTOP)
            eventually(lambda: state(command.pid) == "T")
            os.kill(agent, signal.SIGCONT)
            eventually(lambda: shards()["lost"] == 0)
            cluster.keyspan("recover", "--node", 0, "forget", f"node{min(victims - first)}")
            late = eventually(lambda: shards()["lost"])
            command.send_signal(signal.SIGCONT)
            assert command.communicate(timeout=PATIENCE)[0].startswith(f"{early + late} lost shards have started again")
        finally:
            command.kill()
        assert shards()["lost"] == 0
