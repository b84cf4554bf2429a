"""Segments that are too large to be freed or copied in one turn of an agent's loop."""

import subprocess
from pathlib import Path

from localcluster import BIN, eventually, stop

MEGABYTES = 192


def start(cluster, node, action):
    command = [BIN / "memory_sweeper", action, MEGABYTES]
    return cluster.start(node, command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def agents_megabytes(cluster):
    pids = [node["agent_pid"] for node in cluster.status()["local"]]
    return sum(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids) // 256


def test_agents_give_a_removed_segments_memory_back(cluster):
    assert start(cluster, 0, "fill").wait(60) == 0
    assert cluster.run(1, [BIN / "memory_sweeper", "check", MEGABYTES]).stdout == "0\n"
    full = agents_megabytes(cluster)
    cluster.run(2, ["ipcrm", "--all=shm"])
    eventually(lambda: agents_megabytes(cluster) < full - 1.8 * MEGABYTES, pause=0.2)


def test_an_expelled_node_hands_a_whole_sweep_back(cluster):
    sweeper = start(cluster, 4, "sweep")
    assert sweeper.stdout.readline() == "swept\n"
    cluster.drill("cut", 4)
    checker = start(cluster, 0, "check")
    eventually(lambda: cluster.status()["nodes"][4]["state"] == "expelled", pause=0.2)
    cluster.drill("heal")
    assert checker.communicate(timeout=120)[0] == "0\n"
    stop(sweeper)


def test_a_process_that_ends_in_a_second_sweep_is_detached_and_loses_nothing(cluster):
    """The agent's workers are then still busy in its address space."""
    for node in range(4):
        listing = cluster.run(node, ["sh", "-c", f"{BIN}/memory_sweeper quit {MEGABYTES}; ipcs -m"]).stdout
        assert [line.split()[5] for line in listing.splitlines() if line.startswith("0x")] == ["0"]
        assert cluster.run(4, [BIN / "memory_sweeper", "check", MEGABYTES]).stdout == "0\n"
