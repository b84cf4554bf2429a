"""Snapshots taken under load and faults, each checked against the history of the job that ran on."""

import json
import os
import subprocess
import threading

import pytest
from localcluster import eventually
from test_spaces import CLIENTS, open_site

RELAY = CLIENTS / "relay"
WORKERS = range(4)


@pytest.fixture
def site():
    yield from open_site(6)


def turns_in(logs):
    return [[int(line) for line in log.read_text().splitlines(keepends=True) if line.endswith("\n")] for log in logs]


def last_turn(logs):
    return max(max(turns, default=0) for turns in turns_in(logs))


def check(state, history, earliest, latest, unlocked):
    """`history` is the whole job's [worker, turn] pairs. The bounds are turns finished before and after the command."""
    first, second = state["queues"]
    assert first == history[: len(first)] and second == history[: len(second)]
    turn = state["pages"][0]
    in_set = turn - (turn - state["set"]) % 30000
    places = [turn, len(first), state["pages"][1], in_set, len(second), state["pages"][2]]
    assert places == sorted(places, reverse=True) and places[-1] >= turn - (0 if unlocked else 1)
    assert earliest <= places[-1] <= latest + len(WORKERS)
    assert state["lock"] == 1
    for worker in WORKERS:
        one, other = state["unlocked"][2 * worker : 2 * worker + 2]
        taken = sum(who == worker for who, _ in history[:turn])
        assert one - other in (0, 1) and 1000 * taken <= other <= 1000 * (taken + 1)


def test_every_snapshot_is_an_instant_of_the_job(site, tmp_path):
    cluster = site.cluster
    site.space("create", "job", "--limit", "msgmnb=64M")
    site.run("job", 0, [RELAY, "make"])
    logs = [tmp_path / f"turns{worker}" for worker in WORKERS]
    workers = []
    for worker, log in enumerate(logs):
        with log.open("w") as output:
            command = site.command("job", worker % 3, [RELAY, "work", worker])
            workers.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output))
    taken = []

    def take(node=3, may_fail=False):
        before = last_turn(logs)
        eventually(lambda: last_turn(logs) > before, what="the job to go on")
        folder, unlocked, before = tmp_path / f"snapshot{len(taken)}", len(taken) % 3 == 2, last_turn(logs)
        options = ["--unlocked"] if unlocked else []
        if site.space("snapshot", "job", folder, *options, node=node, check=not may_fail).returncode == 0:
            taken.append((folder, before, last_turn(logs), unlocked))

    def during(*fault, **how):
        strike = threading.Thread(target=cluster.drill, args=fault)
        strike.start()
        take(**how)
        strike.join()

    # Nodes 4 and 5 have shards but no workers, so no page is lost with them.
    for _ in range(int(os.environ.get("KEYSPAN_SNAPSHOT_ROUNDS", "1"))):
        for _ in range(4):
            take()
        during("crash", 5)
        during("restart", 5)
        eventually(lambda: not any(cluster.status()["shards"][state] for state in ("repairing", "waiting")), pause=0.2)
        during("pause", 4)
        during("resume", 4)
        eventually(lambda: not any(cluster.status()["shards"][state] for state in ("repairing", "waiting")), pause=0.2)
        during("crash", 5, node=5, may_fail=True)
        during("restart", 5)
    for worker in workers:
        worker.communicate(timeout=120)
        assert worker.returncode == 0

    history = sorted(([worker, turn] for worker, turns in enumerate(turns_in(logs)) for turn in turns), key=lambda pair: pair[1])
    assert [turn for _, turn in history] == list(range(1, len(history) + 1))
    check(json.loads(site.run("job", 1, [RELAY, "show"]).stdout), history, len(history), len(history), True)
    for folder, *bounds in taken:
        site.space("remove", "job")
        site.space("restore", folder)
        check(json.loads(site.run("job", 1, [RELAY, "show"]).stdout), history, *bounds)


def test_a_shutdown_saves_every_turn_that_a_running_job_finished(tmp_path):
    log = tmp_path / "turns"
    for old in open_site(3):
        old.space("create", "job", "--limit", "msgmnb=64M")
        old.run("job", 0, ["env", "KEYSPAN_SAVES=lazy", RELAY, "make"])
        with log.open("w") as output:
            worker = subprocess.Popen(old.command("job", 2, [RELAY, "work", 0]), stdin=subprocess.PIPE, stdout=output)
        with worker:
            eventually(lambda: last_turn([log]) > 10)
            old.cluster.keyspan("shutdown", "--node", 0, "--save", tmp_path / "all")
    last = last_turn([log])
    for new in open_site(1):
        new.space("restore", tmp_path / "all", node=0)
        assert [each["lazy"] for each in new.cluster.ask_agent(0, "objects")["objects"] if "lazy" in each] == [True]
        state = json.loads(new.run("job", 0, [RELAY, "show"]).stdout)
        check(state, [[0, turn + 1] for turn in range(last + 1)], last, last, False)
