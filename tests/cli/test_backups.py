"""The voters' data folders come back from a backup."""

import os
import shutil
import signal

import pytest
from localcluster import LocalCluster, eventually, run_checked
from support import PATIENCE, is_dead
from test_leaving import agent_pid, await_rest
from weather import inside

LISTED = range(3)
CREATE = ["perl", "-e", "defined msgget(1, 03600) or die $!"]


def retire(cluster, nodes):
    for _ in LISTED:
        cluster.keyspan("grow")
    for node in nodes:
        agent = agent_pid(cluster, node)
        os.kill(agent, signal.SIGTERM)
        eventually(lambda: is_dead(agent), 3 * PATIENCE)


def retire_behind_a_cut(cluster):
    retire(cluster, LISTED)
    cluster.drill("cut", "0,1,2")


def cut_from_later_nodes(cluster, node, first):
    """A drill can name only nodes that exist."""
    one, later = f"127.1.0.{100 + node}", f"127.1.0.{100 + first}-127.1.0.199"
    rules = f"ip saddr {one} ip daddr {later} drop; ip saddr {later} ip daddr {one} drop"
    run_checked(inside(cluster, "nft", f"table ip wall {{ chain in {{ type filter hook input priority 1; {rules}; }}; }}"))


def back_up(cluster, folder, size=len(LISTED)):
    if run_checked(["stat", "--printf=%W", cluster.directory]).stdout == "0":
        pytest.skip("this file system keeps no birth times")
    await_rest(cluster, size)
    for node in LISTED:
        log = cluster.directory / f"node{node}/data/council.log"
        eventually(log.exists)
        shutil.copy2(log, folder / str(node))


def restore_and_await_refusal(cluster, folder, in_place, nodes=LISTED):
    for node in nodes:
        log = cluster.directory / f"node{node}/data/council.log"
        if not in_place:
            log.unlink()
        shutil.copy2(folder / str(node), log)
        cluster.drill("restart", node)

    def refuses():
        status = cluster.ask_agent(nodes[0], "status")
        assert not status["serving"]
        return "have only copies" in status["waiting_for"]

    eventually(refuses)


@pytest.mark.parametrize("in_place", [True, False], ids=["in_place", "new_file"])
def test_retired_voters_start_no_second_cluster_from_copies(folder, in_place):
    with LocalCluster(len(LISTED)) as cluster:
        back_up(cluster, folder)
        retire_behind_a_cut(cluster)
        cluster.run(3, CREATE)
        restore_and_await_refusal(cluster, folder, in_place)
        cluster.drill("heal")
        eventually(lambda: cluster.ask_agent(0, "status")["serving"])
        assert "File exists" in cluster.run(0, CREATE, check=False).stderr


def test_retired_voters_whose_disks_are_rolled_back_rejoin_if_nothing_is_cut():
    """A hard link brings back the file's birth time too, as a snapshot of a disk does."""
    with LocalCluster(len(LISTED)) as cluster:
        logs = [cluster.directory / f"node{node}/data/council.log" for node in LISTED]
        await_rest(cluster, len(LISTED))
        for log in logs:
            eventually(log.exists)
            log.with_name("same-file").hardlink_to(log)
        contents = [log.with_name("same-file").read_bytes() for log in logs]
        retire(cluster, LISTED)
        cluster.run(3, CREATE)
        for log, content in zip(logs, contents):
            log.with_name("same-file").replace(log).write_bytes(content)
        for node in LISTED:
            cluster.drill("restart", node)
        eventually(lambda: cluster.ask_agent(0, "status")["serving"])
        assert "File exists" in cluster.run(0, CREATE, check=False).stderr


def test_copies_from_before_the_cluster_grew_start_no_second_one(folder):
    with LocalCluster(len(LISTED)) as cluster:
        back_up(cluster, folder)
        cluster.keyspan("grow")
        await_rest(cluster, len(LISTED) + 1)
        cluster.drill("cut", "0,1,2")
        for node in LISTED:
            cluster.drill("crash", node)
        restore_and_await_refusal(cluster, folder, in_place=True)


@pytest.mark.parametrize("survivor", [0, 3], ids=["founder", "unlisted"])
def test_copies_and_a_member_that_missed_the_retirement_resume_no_second_cluster(folder, survivor):
    """The founder still runs with --first-start."""
    size = max(survivor + 1, len(LISTED))
    retired = [node for node in LISTED if node != survivor]
    with LocalCluster(size) as cluster:
        back_up(cluster, folder, size)
        cluster.drill("cut", survivor)
        cut_from_later_nodes(cluster, survivor, size)
        retire(cluster, retired)
        cluster.run(size, CREATE)
        cluster.drill("heal")
        cluster.drill("cut", ",".join(map(str, range(size))))
        restore_and_await_refusal(cluster, folder, in_place=False, nodes=retired)


def test_an_operator_can_start_a_cluster_from_copies(folder):
    with LocalCluster(len(LISTED)) as cluster:
        back_up(cluster, folder)
        for node in LISTED:
            cluster.drill("crash", node)
        restore_and_await_refusal(cluster, folder, in_place=False)
        cluster.keyspan("recover", "force-council")
        eventually(lambda: cluster.ask_agent(0, "status")["serving"])
        cluster.run(0, CREATE)
