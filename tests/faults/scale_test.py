"""A start-up storm, hot pages and a lock holder's crash in one run. KEYSPAN_FAULT_NODES=150 gives 900 workers."""

import os

NODES = int(os.environ.get("KEYSPAN_FAULT_NODES", "8"))


def test_a_storm_hot_pages_and_a_dead_holder(scenario):
    victim = NODES - 1
    run = scenario(nodes=NODES, holders=[victim], sleepers=4, workers=6, sets=NODES * 40 // 3, racers=max(1, NODES // 3))
    run.work(NODES / 10)
    run.crash(victim)
    run.await_expulsion(victim)
    run.await_whole()
    run.work(3)
    report = run.verdict(killed=[victim])
    assert report["sleepers_through_a_gate"] == 2 * (NODES - 1)
