"""Open bugs that hold up programs or commands. Each test states what should hold, and is expected to fail."""

import os
import shutil

from localcluster import LocalCluster, eventually
from stage import heavy
from support import PATIENCE, comes_true, configured
from test_known_issues import known
from test_listed_machines import with_settings

COUNCIL = "127.1.0.150,127.1.0.151,127.1.0.152"


@heavy
@known("refused-agent-holds-stop", is_race=True)
def test_stops_end_though_an_agent_has_come_back_with_other_settings(agents, folder):
    everyone = range(150, 153)
    for byte in everyone:
        agents.start(byte, COUNCIL)
    agents.await_service(*everyone)
    old = dict(agents.running)
    for agent in old.values():
        agent.terminate()
    first, *_ = eventually(lambda: [byte for byte in everyone if old[byte].poll() is not None], 3 * PATIENCE)
    agents.start(first, COUNCIL, boot=with_settings(folder, "pids_per_node = 20000"), first_start=False)
    assert comes_true(lambda: all(agent.poll() is not None for agent in old.values()), 100)


@heavy
@known("restart-needs-substitutes-logs", is_race=True)
def test_a_cluster_that_was_stopped_one_by_one_starts_with_the_listed_machines_logs(agents, folder):
    everyone = range(150, 156)
    for byte in everyone:
        agents.start(byte, COUNCIL)
    agents.await_service(*everyone)
    for byte in everyone[:-1]:
        agents.running[byte].terminate()
        agents.running[byte].wait(3 * PATIENCE)
    agents.keyspan(everyone[-1], "shutdown", check=False)
    agents.running[everyone[-1]].wait(3 * PATIENCE)
    for byte in everyone[3:]:
        shutil.rmtree(folder / f"{byte}/data")
    for byte in everyone:
        agents.start(byte, COUNCIL, first_start=False)
    assert comes_true(lambda: agents.status(150).get("serving"), 25)


@heavy
@known("thawed-sleeper-holds-post")
def test_a_dead_sleeper_is_passed_over_though_it_was_once_frozen(tmp_path):
    def change(by):
        return ["perl", "-e", f"semop(semget(1, 1, 01600), pack 's3', 0, {by}, 0) or die"]

    with configured(tmp_path, 4, "lease_ms = 10000\n") as cluster:
        sleeper = cluster.start(3, change(-1))
        eventually(lambda: "perl" in cluster.keyspan("blocked").stdout)
        for fault, frozen in ("blackout", True), ("heal", False):
            cluster.drill(fault)
            eventually(lambda: cluster.ask_agent(3, "status")["frozen"] == frozen, 60)
        if comes_true(lambda: sleeper.poll() is not None, 3):
            raise RuntimeError("the sleeper has ended")
        cluster.drill("crash", 3)
        post = cluster.start(0, change(1))
        assert comes_true(lambda: post.poll() == 0, 5)
