"""A firewall blocks TCP and passes UDP, so every lease is renewed and every ping answered."""

import subprocess
from types import SimpleNamespace

import pytest
from recording import BIN, PATIENCE, members, run_checked, wait_for
from test_leaving import await_rest
from weather import inside

POSTS = "semop(semget($_, 1, 01600), pack 's3', 0, 1, 0) or die for 1..50"


def address(run, node):
    return members(run.status())[node]["address"].partition(":")[0]


def block_tcp(run, packets):
    chain = f"type filter hook input priority 0; {packets} meta l4proto tcp counter drop;"
    run_checked([*inside(run.cluster, "nft"), f"table ip wall {{ chain in {{ {chain} }}; }}"])


def block_full_datagrams(run, packets):
    run_checked([*inside(run.cluster, "nft"), f"add rule ip wall in {packets} udp length > 1300 drop"])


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

    def incarnations():
        return {node["name"]: node["incarnation"] for node in cluster.ask_agent(4, "status")["nodes"]}

    before = incarnations()
    cluster.run(4, ["perl", "-e", "defined msgget $_, 01600 or die for 1..60"])
    (leader,) = (node for node in cluster.status()["nodes"] if node["leader"])
    key = next(queue["key"] for queue in cluster.ask_agent(3, "objects")["objects"]
               if queue["chain"][0] == leader["name"] and "node4" not in queue["chain"])
    host, port = leader["address"].split(":")
    block_tcp(SimpleNamespace(cluster=cluster), f"ip daddr {host} tcp dport {port}")
    # No piece of the text passes in a data packet either, so the send waits for the dispute's end.
    run_checked([*inside(cluster, "nft"), f"add rule ip wall in ip daddr {host} udp length > 400 @th,64,8 2 drop"])
    cluster.run(4, ["perl", "-e", f"msgsnd msgget({key}, 0), pack('q a6000', 1), 0 or die $!"], timeout=120)
    wait_for("the leader's expulsion", lambda: incarnations()[leader["name"]] != before[leader["name"]])
    assert [name for name, now in incarnations().items() if now != before[name]] == [leader["name"]]


def send_large_messages(cluster, node):
    """To many queues at once, so that they use many connections."""
    script = "for $k (1..25) { fork or do { msgsnd msgget($k, 01600), pack('q a6000', 1), 0 or die; exit } } 1 while wait > 0"
    return cluster.start(node, ["perl", "-e", script])


def write_long_runs(cluster, node):
    """They have a lane of their own, on which nobody has dialled. Messages may find connections that the other end made."""
    script = "memwrite(shmat(shmget(0, 64 << 20, 0600), undef, 0), 'x' x (64 << 20), 0, 64 << 20) or die"
    return cluster.start(node, [BIN / "keyspan", "run", "--space", "runs", "--", "perl", "-MIPC::SysV=shmat,memwrite", "-e", script])


@pytest.mark.parametrize("where", ["one_node", "everywhere"])
def test_a_node_hears_of_its_expulsion_though_new_connections_are_dropped(scenario, where):
    run = scenario(begin=False)
    run.await_whole()
    idlers = [run.cluster.start(node, ["sh", "-c", "echo; exec sleep 600"], stdout=subprocess.PIPE) for node in run.up]
    assert all(idler.stdout.readline() for idler in idlers)
    packets = f"ip daddr {address(run, 3)}" if where == "one_node" else ""
    block_tcp(run, f"{packets} tcp flags == syn")
    block_full_datagrams(run, packets)
    for node in (3, 4):
        send_large_messages(run.cluster, node)
    write_long_runs(run.cluster, 4)
    killed = wait_for("programs to be killed", lambda: [node for node in run.up if idlers[node].poll() is not None])
    assert killed == [3] if where == "one_node" else len(killed) < len(run.up) - 1


def test_a_node_hears_of_its_expulsion_though_no_map_can_reach_it(scenario):
    run = scenario(nodes=4, begin=False)
    await_rest(run.cluster, 4)
    idler = run.cluster.start(3, ["sh", "-c", "echo; exec sleep 600"], stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    assert idler.stdout.readline()
    block_tcp(run, f"ip daddr {address(run, 3)}")
    write_long_runs(run.cluster, 0)
    assert "the node was expelled" in idler.communicate(timeout=PATIENCE)[1]


@pytest.mark.parametrize("nodes", [4, 5])
def test_calls_go_on_after_a_crash_while_the_leaders_tcp_is_blocked(scenario, nodes):
    run = scenario(nodes=nodes, config="copies = 3\n", begin=False)
    run.await_whole()
    leader = run.leader()
    host = address(run, leader)
    for side in ("saddr", "daddr"):
        block_tcp(run, f"ip {side} {host}")
    run.crash(nodes - 1)
    wait_for("another leader, though no call has missed this one", lambda: run.leader() != leader)
    run.cluster.run(run.witness(leader), ["perl", "-e", POSTS], timeout=PATIENCE)


@pytest.mark.parametrize("blocked, crashed", [(1, 2), (0, 1)], ids=["follower", "leader"])
def test_calls_go_on_after_a_voter_crashes_while_anothers_tcp_is_blocked(scenario, blocked, crashed):
    run = scenario(nodes=6, config="copies = 3\n", begin=False)
    await_rest(run.cluster, 6)
    leader = run.leader()
    host = address(run, (leader + blocked) % 3)
    for side in ("saddr", "daddr"):
        block_tcp(run, f"ip {side} {host}")
    run.crash((leader + crashed) % 3)
    run.cluster.run(5, ["perl", "-e", POSTS], timeout=PATIENCE)


def test_a_firewall_between_two_nodes_is_bypassed(scenario):
    run = scenario()
    with run.fault("disturb", 3, 4):
        block_tcp(run, f"ip saddr {address(run, 3)} ip daddr {address(run, 4)}")
    run.work(20)  # longer than it takes to expel one of them
    # The firewall stays, so the audit gets round it too.
    run.verdict(killed=[], lost_pages=0)
    assert "packets 0 " not in run_checked([*inside(run.cluster, "nft"), "list table ip wall"]).stdout


def test_two_nodes_that_lose_tcp_and_then_udp_are_relayed(scenario):
    run = scenario(begin=False)
    run.cluster.run(4, ["perl", "-e", "defined msgget $_, 01600 or die for 1..25"])
    await_rest(run.cluster, 5)
    before = run.incarnations()
    pair = f"{{ {address(run, 3)}, {address(run, 4)} }}"
    block_tcp(run, f"ip saddr {pair} ip daddr {pair}")
    assert [sender.wait(PATIENCE) for sender in [send_large_messages(run.cluster, node) for node in (3, 4)]] == [0, 0]
    run_checked([*inside(run.cluster, "nft"), f"add rule ip wall in ip saddr {pair} ip daddr {pair} drop"])
    run.work(20)  # longer than it takes to expel one of them
    assert run.incarnations() == before
    assert "packets 0 " not in run_checked([*inside(run.cluster, "nft"), "list table ip wall"]).stdout
