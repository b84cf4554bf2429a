"""Critical sections that run at their pages. Each ticket must be drawn exactly once."""

import subprocess

import pytest
from localcluster import BIN, eventually

LOCKS = {"undo": 0, "plain": 1, "zero": 2}


def sections_run(cluster, node):
    return cluster.ask_agent(node, "activity")["counters"]["page_sections"]


def contend(cluster, build, lock, modes):
    program = BIN / f"memory_sections_{build}"
    cluster.run(0, [program, "set-up"])
    workers = [
        cluster.start(node, [program, mode, LOCKS[lock], node], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        for node, mode in enumerate(modes)
    ]
    for node, worker in enumerate(workers):
        eventually(lambda node=node, worker=worker: sections_run(cluster, node) >= 300 or worker.poll() is not None)
    for worker in workers:
        worker.stdin.close()
    assert [worker.wait(timeout=60) for worker in workers] == [0] * len(workers)
    counts, sums = zip(*(map(int, worker.stdout.read().split()) for worker in workers))
    total = int(cluster.run(0, [program, "total"]).stdout)
    assert (sum(counts), sum(sums)) == (total, total * (total - 1) // 2)


@pytest.mark.parametrize(("build", "lock"), [("unoptimised", "undo"), ("optimised", "plain"), ("hardened", "zero")])
def test_sections_mix_with_ordinary_holders_and_signals(cluster, build, lock):
    contend(cluster, build, lock, ["steady", "signals", "mixed"])


def test_a_section_touches_only_what_its_process_may(cluster):
    contend(cluster, "optimised", "undo", ["read-only", "other-memory"])


def test_a_crash_leaves_no_plain_lock_held_and_no_page_lost(cluster):
    program = BIN / "memory_sections_optimised"
    cluster.run(0, [program, "set-up"])
    workers = []
    for node in range(3):
        words = [program, "steady", LOCKS["plain"], node]
        workers.append(cluster.start(node, words, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        eventually(lambda node=node: sections_run(cluster, node) >= 2000)
    cluster.drill("crash", 2)
    goal = sections_run(cluster, 0) + 2000
    eventually(lambda: sections_run(cluster, 0) >= goal)
    for worker in workers[:2]:
        worker.stdin.close()
        assert worker.wait(timeout=60) == 0
    assert int(cluster.run(0, [program, "total"]).stdout) > goal
