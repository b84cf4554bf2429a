"""Settings at work, nodes that come and go, and what the logs say about it."""

import json
import socket
from concurrent.futures import ThreadPoolExecutor

from localcluster import LocalCluster
from support import *

KEYS = 300
SEND = f"msgsnd(msgget($_, IPC_CREAT | 0600), pack('l! a*', 1, $_), 0) or die for 1..{KEYS}"
RECEIVE = f"for (1..{KEYS}) {{ msgrcv(msgget($_, 0), $text, 9, 0, 04000) or die qq($_: $!); substr($text, 8) == $_ or die }}"


def ask(cluster, node, command):
    with socket.socket(socket.AF_UNIX) as agent:
        agent.connect(str(cluster.directory / f"node{node}/run/admin.sock"))
        agent.sendall(json.dumps({"command": command}).encode() + b"\n")
        return json.loads(agent.makefile().readline())


def chains(cluster):
    return [each["chain"] for each in ask(cluster, 0, "objects")["objects"]]


def test_a_whole_failure_domain_can_crash():
    with LocalCluster(6, ["--domains", 3]) as cluster:
        cluster.run(0, [*PERL, SEND])
        domain = {node["name"]: node["domain"] for node in cluster.status()["nodes"]}
        assert sorted(domain.values()) == sorted(["rack0", "rack1", "rack2"] * 2)
        eventually(lambda: all(domain[head] != domain[tail] for head, tail in chains(cluster)))
        cluster.drill("cut", "1,4")  # so that neither helps to repair the other's shards
        for node in [1, 4]:
            cluster.drill("crash", node)
        cluster.run(2, [*PERL, RECEIVE])


def test_three_copies_survive_two_crashes_at_once(folder):
    with configured(folder, 5, "copies = 3", "--voters", 5) as cluster:
        cluster.run(0, [*PERL, SEND])
        assert {len(set(chain)) for chain in chains(cluster)} == {3}
        victims = [name.removeprefix("node") for name in next(chain for chain in chains(cluster) if "node0" not in chain[:2])[:2]]
        cluster.drill("cut", ",".join(victims))
        for node in victims:
            cluster.drill("crash", node)
        cluster.run(0, [*PERL, RECEIVE])


def test_a_segment_larger_than_the_cache(folder):
    pages, cap = 32768, 4096
    attach = f"$| = 1; $at = shmat(shmget(1, {pages} * 4096, IPC_CREAT | 0600), undef, 0);"
    with configured(folder, 3, "pages.cache_mb = 16") as cluster:
        for node, step in enumerate(["memwrite($at, pack('l', $_), $_ * 4096, 4)", "memread($at, $got, $_ * 4096, 4) && unpack('l', $got) == $_"]):
            sweep = cluster.start(node, [*PERL, attach + f"{step} or die for 0..{pages - 1}; print qq(swept\\n); <STDIN>"], **PIPES)
            assert read_line(sweep.stdout) == "swept"
            eventually(lambda: ask(cluster, node, "activity")["gauges"]["resident_pages"] <= cap)
            assert ask(cluster, node, "activity")["counters"]["pages_evicted"] >= pages - cap


def test_new_nodes_take_their_share():
    with LocalCluster(3) as cluster:
        cluster.run(0, [*PERL, SEND])
        assert [cluster.keyspan("grow").stdout for _ in range(2)] == ["node 3 has joined\n", "node 4 has joined\n"]
        fair = 2 * cluster.status()["shards"]["total"] / 5
        eventually(lambda: all(0.8 * fair < node["copies"] < 1.2 * fair for node in cluster.status()["nodes"]), 180)
        cluster.run(4, [*PERL, RECEIVE])


def test_a_node_that_is_turned_out_starts_again_and_the_logs_say_why():
    with LocalCluster(4) as cluster:
        first = cluster.status()["nodes"][3]
        cluster.drill("cut", 3)
        eventually(lambda: ask(cluster, 0, "status")["nodes"][3]["state"] == "expelled")
        assert "programs frozen: the council did not renew the node's lease" in log(cluster, 3)
        assert "is expelled: the council did not hear from it" in "".join(log(cluster, node) for node in range(3))
        cluster.keyspan("recover", "--node", 0, "forget", "node3")
        eventually(lambda: len(ask(cluster, 0, "status")["nodes"]) == 3)
        cluster.drill("heal")
        eventually(lambda: cluster.run(3, ["true"], check=False).returncode == 0)
        assert cluster.status()["local"][3]["agent_pid"] != first["agent_pid"]
        assert "expelled: " in log(cluster, 3) and "out of the cluster: " in log(cluster, 3)


def test_a_node_with_other_settings_is_told_which():
    with LocalCluster(4) as cluster:
        (cluster.directory / "node3/config.toml").write_text("lease_ms = 9000\n")
        cluster.drill("restart", 3)
        eventually(lambda: "settings differ from the cluster's (lease" in ask(cluster, 3, "status")["waiting_for"])


def test_a_disk_of_unknown_format_is_refused_and_kept():
    with LocalCluster(3) as cluster:
        cluster.drill("crash", 2)
        disk = cluster.directory / "node2/data/council.log"
        disk.write_text("keyspan council log, format 99\n")
        assert "has a format that this keyspand does not know" in cluster.keyspan("drill", "restart", 2, check=False).stderr
        assert disk.read_text() == "keyspan council log, format 99\n"


def stop_as_the_unit_does(cluster, nodes):
    local = cluster.status()["local"]
    agents = {node: Pid(local[node]["agent_pid"]) for node in nodes}
    script = '"$0" drain --dir "$1" --node $2 --shards-only; kill $3'
    stops = [subprocess.Popen(["sh", "-c", script, BIN / "keyspan", cluster.directory, str(node), str(agents[node])]) for node in nodes]
    for each in stops:
        each.wait(3 * PATIENCE)
    eventually(lambda: all(map(is_dead, agents.values())))


def test_most_nodes_can_stop_at_once_and_then_all_of_them():
    with LocalCluster(7) as cluster:
        cluster.run(0, [*PERL, SEND])
        for node in range(1, 5):
            cluster.start(node, ["sh", "-c", "echo; exec cat"], **PIPES).stdout.readline()
        stop_as_the_unit_does(cluster, range(1, 5))
        cluster.run(5, [*PERL, RECEIVE])
        for node in range(1, 5):
            cluster.drill("restart", node)
            cluster.run(node, ["true"])

        # With every listed machine stopped the cluster loses nothing.
        cluster.run(0, [*PERL, SEND])
        stop_as_the_unit_does(cluster, range(4))
        for node in range(4):
            cluster.drill("restart", node)
        cluster.run(0, [*PERL, RECEIVE])

        stop_as_the_unit_does(cluster, range(7))
        for node in range(7):
            cluster.drill("restart", node)
        cluster.run(6, [*PERL, SEND])
        cluster.run(0, [*PERL, RECEIVE])


def test_the_council_goes_on_for_the_stops_that_follow_the_last_listed_machines():
    with LocalCluster(7) as cluster, ThreadPoolExecutor() as pool:
        cluster.run(6, [*PERL, SEND])
        for node in (0, 1):
            stop_as_the_unit_does(cluster, [node])
        last = pool.submit(stop_as_the_unit_does, cluster, [2])
        eventually(lambda: not any(each["copies"] for each in cluster.ask_agent(6, "status")["nodes"] if each["name"] == "node2"))
        stop_as_the_unit_does(cluster, [3, 4])
        cluster.run(6, [*PERL, RECEIVE], timeout=PATIENCE)
        last.result()
