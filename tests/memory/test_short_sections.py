"""Nodes that take turns at small records under locks run their updates at the pages' shard."""

import subprocess

from localcluster import BIN, eventually

PROGRAM = BIN / "memory_ledger"


def test_each_update_takes_effect_once_and_most_need_no_save(cluster):
    programs = [cluster.start(node, [PROGRAM], stdin=subprocess.PIPE, stdout=subprocess.PIPE) for node in (0, 1, 2, 3, 3)]

    def lead():
        counters = cluster.ask_agent(3, "activity")["counters"]
        return counters["page_visits"] - counters["pages_saved"]

    goal = lead() + 200
    eventually(lambda: lead() >= goal, patience=120)
    added = [int(program.communicate(timeout=60)[0]) for program in programs]
    assert int(cluster.run(0, [PROGRAM, "sum"]).stdout) == sum(added)
