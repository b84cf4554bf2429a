"""No order of stops loses a shard, and `shutdown` stops everything."""

import signal

import pytest
from support import *
from test_leaving import agent_pid, await_rest
from test_membership import KEYS, RECEIVE, SEND, stop_as_the_unit_does


def test_they_lose_nothing_while_others_stay():
    with LocalCluster(7) as cluster:
        cluster.run(6, [*PERL, SEND])
        for node in (0, 1):
            stop_as_the_unit_does(cluster, [node])
        last = agent_pid(cluster, 2)
        cluster.keyspan("drain", "--node", 2, "--no-wait")
        eventually(lambda: not any(each["copies"] for each in cluster.ask_agent(6, "status")["nodes"] if each["name"] == "node2"))
        with contextlib.suppress(ProcessLookupError):
            os.kill(last, signal.SIGTERM)
        eventually(lambda: is_dead(last))
        stop_as_the_unit_does(cluster, [3, 4])
        for node in range(5):
            cluster.drill("restart", node)
        eventually(lambda: cluster.run(0, ["true"], check=False).returncode == 0)
        find = f"defined msgget($_, 0) or die qq($_: $!) for 1..{KEYS}"
        assert cluster.run(0, [*PERL, find], check=False, timeout=PATIENCE).stderr == ""


def test_agents_that_are_only_signalled_hand_everything_over():
    with LocalCluster(6) as cluster:
        cluster.run(5, [*PERL, SEND])
        agents = [agent_pid(cluster, node) for node in range(4)]
        for agent in agents:
            os.kill(agent, signal.SIGTERM)
        eventually(lambda: all(map(is_dead, agents)), 3 * PATIENCE)
        cluster.run(5, [*PERL, RECEIVE], timeout=PATIENCE)


def test_without_a_council_the_last_holders_of_a_shard_stay_until_it_is_back():
    with LocalCluster(7) as cluster:
        cluster.run(6, [*PERL, SEND])
        chains = [[int(name[-1]) for name in each["chain"]] for each in cluster.ask_agent(6, "objects")["objects"]]
        holders = next(chain for chain in chains if min(chain) > 2)
        agents = [agent_pid(cluster, node) for node in holders]
        for voter in range(3):
            cluster.drill("pause", voter)
        for agent in agents:
            os.kill(agent, signal.SIGTERM)
        eventually(lambda: any(map(is_dead, agents)) or all("keyspan shutdown" in log(cluster, node) for node in holders), 3 * PATIENCE)
        assert not any(map(is_dead, agents))
        for voter in range(3):
            cluster.drill("resume", voter)
        eventually(lambda: all(map(is_dead, agents)), 2 * PATIENCE)
        eventually(lambda: cluster.run(0, ["true"], check=False).returncode == 0)
        cluster.run(0, [*PERL, RECEIVE], timeout=PATIENCE)


def test_a_shutdown_ends_every_agent_and_program_and_the_next_start_is_a_reboot():
    with LocalCluster(5) as cluster:
        cluster.run(0, [*PERL, SEND])
        agents = [agent_pid(cluster, node) for node in range(5)]
        job = cluster.start(1, ["sh", "-c", "echo; exec sleep 1000"], **PIPES)
        read_line(job.stdout)
        assert cluster.keyspan("shutdown", "--node", 4).stdout == "5 nodes have shut down\n"
        assert "the cluster was shut down" in job.communicate(timeout=PATIENCE)[1]
        eventually(lambda: all(map(is_dead, agents)))
        for node in range(5):
            cluster.drill("restart", node)
        await_rest(cluster, 5)
        cluster.run(0, [*PERL, f"!defined msgget($_, 0) && $!{{ENOENT}} or die for 1..{KEYS}"])


def test_a_shutdown_names_the_nodes_that_it_cannot_reach():
    with LocalCluster(4) as cluster:
        agents = [agent_pid(cluster, node) for node in range(4)]
        cluster.drill("cut", 3)
        done = cluster.keyspan("shutdown", "--node", 0, check=False)
        assert done.returncode == 1 and "no answer came from node3;" in done.stderr
        eventually(lambda: [is_dead(agent) for agent in agents] == [True, True, True, False])


def test_a_shutdown_reaches_a_suspect_that_no_council_is_left_to_clear(tmp_path):
    with configured(tmp_path, 4, "lease_ms = 60000\n") as cluster:
        agents = [agent_pid(cluster, node) for node in range(4)]
        cluster.drill("cut", 3, "--one-way")
        eventually(lambda: cluster.ask_agent(0, "status")["nodes"][3]["state"] == "suspected")
        cluster.keyspan("shutdown", "--node", 0, check=False)
        assert comes_true(lambda: all(map(is_dead, agents)), PATIENCE)


def test_a_shutdown_reaches_a_node_that_hears_but_has_never_answered(tmp_path):
    with configured(tmp_path, 5, "lease_ms = 60000\n") as cluster:
        agents = [agent_pid(cluster, node) for node in range(5)]
        cluster.keyspan("drain", "--node", 4)
        eventually(lambda: is_dead(agents[4]))
        cluster.drill("cut", 3, "--one-way")
        cluster.drill("restart", 4)
        eventually(lambda: cluster.ask_agent(4, "status")["serving"])
        agents.append(agent_pid(cluster, 4))
        assert "no answer came from node3;" in cluster.keyspan("shutdown", "--node", 4, check=False).stderr
        assert comes_true(lambda: all(map(is_dead, agents)), PATIENCE)


def test_the_start_after_a_shutdown_that_missed_nodes_has_no_lost_shards():
    with LocalCluster(5) as cluster:
        voters = [agent_pid(cluster, node) for node in range(3)]
        cluster.drill("cut", "3,4")
        cluster.keyspan("shutdown", "--node", 0, check=False)
        eventually(lambda: all(map(is_dead, voters)), 3 * PATIENCE)
        cluster.drill("heal")
        for node in range(3):
            cluster.drill("restart", node)
        eventually(lambda: cluster.run(0, ["true"], check=False).returncode == 0, 3 * PATIENCE)
        assert cluster.ask_agent(0, "status")["shards"]["lost"] == 0


def test_nor_has_one_that_must_be_forced_since_a_missed_node_is_gone():
    with LocalCluster(6) as cluster:
        voters = [agent_pid(cluster, node) for node in range(3)]
        cluster.drill("cut", "3,4,5")
        cluster.keyspan("shutdown", "--node", 0, check=False)
        eventually(lambda: all(map(is_dead, voters)), 3 * PATIENCE)
        cluster.drill("crash", 5)
        cluster.drill("heal")
        for node in range(3):
            cluster.drill("restart", node)
        eventually(lambda: "node5" in cluster.keyspan("status", "--node", 0, check=False).stdout)
        cluster.keyspan("recover", "--node", 0, "force-council")
        eventually(lambda: cluster.run(0, ["true"], check=False).returncode == 0, 3 * PATIENCE)
        assert cluster.ask_agent(0, "status")["shards"]["lost"] == 0


def test_a_shutdown_that_reached_one_voter_leaves_the_objects_when_it_returns():
    with LocalCluster(4) as cluster:
        cluster.run(3, [*PERL, SEND])
        voter = agent_pid(cluster, 0)
        cluster.drill("cut", 0)
        cluster.keyspan("shutdown", "--node", 0, check=False)
        eventually(lambda: is_dead(voter), 3 * PATIENCE)
        cluster.drill("heal")
        cluster.drill("restart", 0)
        eventually(lambda: cluster.run(0, ["true"], check=False).returncode == 0)
        cluster.run(0, [*PERL, f"defined msgget($_, 0) or die qq($_: $!) for 1..{KEYS}"])


def test_the_notes_of_an_earlier_shutdown_do_not_make_a_crash_count_as_one():
    with LocalCluster(5) as cluster:
        agents = [agent_pid(cluster, node) for node in range(5)]
        cluster.keyspan("shutdown")
        eventually(lambda: all(map(is_dead, agents)), 3 * PATIENCE)
        for node in range(5):
            cluster.drill("restart", node)
        await_rest(cluster, 5)
        assert len(list(cluster.directory.glob("node*/data/shut-down"))) == 5
        cluster.drill("blackout")  # so that no repair runs between the crashes
        for action in ("crash", "restart"):
            for node in range(3):
                cluster.drill(action, node)
        cluster.drill("heal")
        eventually(lambda: cluster.run(0, ["true"], check=False).returncode == 0, 3 * PATIENCE)
        eventually(lambda: cluster.ask_agent(0, "status")["shards"]["lost"] > 0)
