"""Agents with little memory. Only the program that asks for too much may fail."""

import os
import resource
import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from localcluster import BIN, LocalCluster, eventually

MB = 1 << 20
PAGES_PER_MB = 256
LIMIT = 768 * MB
HOG, BYSTANDER = 61001, 61002
ENDLESS = 4096 * PAGES_PER_MB


def memory_cgroup():
    """A cgroup whose children can have memory limits, and the name of that setting."""
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if controllers == "memory":
            return Path("/sys/fs/cgroup/memory" + path), "memory.limit_in_bytes"
    return Path("/sys/fs/cgroup"), "memory.max"


def remove_cgroup(group):
    eventually(lambda: not (group / "cgroup.procs").read_text())
    group.rmdir()


def agents(cluster):
    """Their pids, or None for one that has died."""
    return [node["agent_pid"] for node in cluster.status()["local"]]


def memory(cluster):
    return list(cluster.status()["memory"].values())


def budgets(cluster):
    return [node["budget_bytes"] for node in memory(cluster)]


@contextmanager
def small_cluster(folder, nodes=5, limit=LIMIT):
    """Each agent is in a cgroup of its own, where the kernel kills it if it outgrows the limit."""
    parent, setting = memory_cgroup()
    (folder / "settings.toml").write_text("limits.msgmnb = 1048576\n")
    with ExitStack() as groups, LocalCluster(nodes, ["--config", folder / "settings.toml"]) as cluster:
        for node, agent in enumerate(agents(cluster)):
            group = parent / f"keyspan-test-{os.getpid()}-{node}"
            group.mkdir()
            groups.callback(remove_cgroup, group)
            (group / setting).write_text(str(limit))
            (group / "cgroup.procs").write_text(str(agent))
        eventually(lambda: budgets(cluster) == [limit] * nodes, pause=0.1)
        yield cluster


@pytest.fixture
def small(tmp_path):
    with small_cluster(tmp_path) as cluster:
        yield cluster


def start(cluster, node, user, *words):
    command = ["setpriv", f"--reuid={user}", BIN / "memory_hog", *words]
    return cluster.start(node, command, stdout=subprocess.PIPE)


def outcome(process):
    count, verdict = process.communicate(timeout=240)[0].split()
    return int(count), verdict


def run(cluster, node, user, *words):
    return outcome(start(cluster, node, user, *words))


def fill_from_every_node(cluster, pages=ENDLESS):
    """Node N fills the segment with key N + 1. Returns each one's pages and verdict."""
    hogs = [start(cluster, node, HOG, "fill", node + 1, pages, 1) for node in range(cluster.nodes)]
    return [outcome(hog) for hog in hogs]


def assert_intact(cluster, filled, node=0):
    for index, (pages, _) in enumerate(filled):
        assert run(cluster, node, HOG, "check", index + 1, pages, 1) == (pages, "ok")


def assert_others_work(cluster):
    assert run(cluster, 1, BYSTANDER, "fill", 200, 512, 1) == (512, "ok")
    assert run(cluster, 2, BYSTANDER, "check", 200, 512, 1) == (512, "ok")
    assert run(cluster, 1, BYSTANDER, "sets", 2) == (2, "ok")
    assert run(cluster, 2, BYSTANDER, "queues", 1) == (1, "ok")


def is_whole(cluster):
    shards = cluster.status()["shards"]
    return shards["repairing"] == shards["waiting"] == shards["lost"] == 0


def crash_and_repair(cluster, node):
    cluster.drill("crash", node)
    eventually(lambda: cluster.status()["nodes"][node]["copies"] == 0 and is_whole(cluster), pause=0.2)


def remove_all(cluster):
    cluster.run(0, ["ipcrm", "--all"])
    eventually(lambda: all(node["used_bytes"] == 0 for node in memory(cluster)), pause=0.1, what="all to be freed")


def test_a_full_cluster_refuses_only_its_hog_and_has_room_to_repair(small):
    before = agents(small)
    assert run(small, 0, BYSTANDER, "fill", 100, 2048, 1) == (2048, "ok")
    filled = fill_from_every_node(small)
    assert {verdict for _, verdict in filled} == {"SIGBUS"}
    assert sum(pages for pages, _ in filled) > 600 * PAGES_PER_MB
    assert "Memory is short" in small.keyspan("status").stdout
    assert_others_work(small)

    # Pages that it has are its own to write again, from any node.
    pages = max(filled)[0]
    assert run(small, 1, HOG, "fill", filled.index(max(filled)) + 1, pages, 1) == (pages, "ok")

    crash_and_repair(small, 4)
    assert agents(small)[:4] == before[:4]
    assert_intact(small, filled)
    assert run(small, 3, BYSTANDER, "check", 100, 2048, 1) == (2048, "ok")
    assert_others_work(small)
    remove_all(small)
    assert run(small, 0, HOG, "fill", 1, 100 * PAGES_PER_MB, 1)[1] == "ok"


@pytest.mark.parametrize("kind", ["sets", "undo", "queues"])
def test_too_many_large_objects_get_enomem(small, kind):
    before = agents(small)
    assert run(small, 0, BYSTANDER, "fill", 100, 2048, 1) == (2048, "ok")
    hogs = [start(small, node, HOG, kind, 10_000) for node in range(5)]
    made = [outcome(hog) for hog in hogs]
    assert {verdict for _, verdict in made} == {"ENOMEM"}
    assert sum(count for count, _ in made) > 200
    assert agents(small) == before
    assert run(small, 3, BYSTANDER, "check", 100, 2048, 1) == (2048, "ok")
    assert_others_work(small)
    remove_all(small)
    assert run(small, 0, HOG, kind, 10) == (10, "ok")


def test_a_sparse_segment_may_be_far_larger_than_memory(small):
    stride = 64 * PAGES_PER_MB
    assert run(small, 0, HOG, "fill", 1, 16384, stride) == (16384, "ok")  # 1 TB
    assert run(small, 1, HOG, "check", 1, 16384, stride) == (16384, "ok")


@pytest.mark.parametrize("stride", [2, 3])
def test_a_writer_that_skips_pages_pays_only_for_the_others(stride):
    with LocalCluster(3) as cluster:
        cluster.run(0, [BIN / "memory_hog", "fill", 1, 4 * PAGES_PER_MB, stride])
        assert sum(node["used_bytes"] for node in memory(cluster)) == pytest.approx(2 * 4 * MB, rel=0.25)  # two copies


@pytest.mark.parametrize("remedy", ["add a node", "remove objects"])
def test_a_repair_that_cannot_fit_stops_until_there_is_room(tmp_path, remedy):
    with small_cluster(tmp_path, limit=384 * MB) as cluster:
        before = agents(cluster)
        filled = fill_from_every_node(cluster)
        crash_and_repair(cluster, 4)
        cluster.drill("crash", 3)
        eventually(lambda: "Copying has stopped for want of memory" in cluster.keyspan("status").stdout, pause=0.2)
        assert agents(cluster)[:3] == before[:3]
        assert cluster.status()["shards"]["lost"] == 0

        if remedy == "add a node":
            cluster.keyspan("grow")
        else:
            while len(filled) > 1:
                cluster.run(0, ["ipcrm", "-M", len(filled)])
                filled.pop()
        eventually(lambda: is_whole(cluster), pause=0.2, what="the repair")
        assert agents(cluster)[:3] == before[:3]
        assert_intact(cluster, filled)


def limit_mappings(cluster):
    """Lets each agent map 128 MB more than it has."""
    for agent in agents(cluster):
        mapped = int(Path(f"/proc/{agent}/statm").read_text().split()[5]) * 4096
        resource.prlimit(agent, resource.RLIMIT_DATA, (mapped + 128 * MB, resource.RLIM_INFINITY))


def assert_only_hogs_fail(cluster):
    before = agents(cluster)
    filled = fill_from_every_node(cluster)
    assert {verdict for _, verdict in filled} == {"SIGBUS"}
    assert agents(cluster) == before
    assert_intact(cluster, filled)
    assert run(cluster, 1, BYSTANDER, "check", 100, 2048, 1) == (2048, "ok")
    assert_others_work(cluster)
    remove_all(cluster)
    eventually(lambda: run(cluster, 0, HOG, "fill", 1, 32 * PAGES_PER_MB, 1)[1] == "ok", pause=0.2)
    assert agents(cluster) == before


def test_agents_survive_allocations_that_the_kernel_refuses(monkeypatch):
    """An rlimit that agents cannot see does to them what vm.overcommit_memory=2 does on a full machine."""
    monkeypatch.setenv("LD_PRELOAD", str(BIN.parent / "lib" / "libmemory_hidden_limit.so"))
    with LocalCluster(nodes=3) as cluster:
        monkeypatch.delenv("LD_PRELOAD")
        planned = budgets(cluster)
        assert run(cluster, 0, BYSTANDER, "fill", 100, 2048, 1) == (2048, "ok")
        limit_mappings(cluster)
        assert_only_hogs_fail(cluster)
        assert any("kernel refuses" in log.read_text() for log in cluster.directory.glob("node*/log"))
        assert budgets(cluster) == planned


def test_agents_follow_an_rlimit_that_is_lowered_while_they_run():
    with LocalCluster(nodes=3) as cluster:
        planned = budgets(cluster)
        assert run(cluster, 0, BYSTANDER, "fill", 100, 2048, 1) == (2048, "ok")
        limit_mappings(cluster)
        eventually(lambda: max(budgets(cluster)) < min(planned), pause=0.1)
        assert_only_hogs_fail(cluster)


def test_a_full_cluster_refuses_only_its_hog_after_two_losses(tmp_path):
    create = ["setpriv", f"--reuid={BYSTANDER}", "perl", "-e", "print scalar grep { defined semget(0, 1, 0600) } 1 .. 10"]
    with small_cluster(tmp_path, limit=384 * MB) as cluster:
        # Most of what a hog must leave, spread over all page shards.
        assert run(cluster, 0, BYSTANDER, "fill", 100, 8192, 64) == (8192, "ok")
        fill_from_every_node(cluster)
        assert cluster.run(1, create).stdout == "10"
        crash_and_repair(cluster, 4)
        cluster.drill("crash", 3)
        eventually(lambda: "Copying has stopped for want of memory" in cluster.keyspan("status").stdout, pause=0.2)
        assert cluster.run(1, create).stdout == "10"
