"""One fault after another, each lasting about as long as suspicion or a lease takes, where the races are."""

import os
import random

import pytest
from conftest import ALL_DEFAULTS, FORCED_HELPERS
from recording import wait_for

SEED = int(os.environ.get("KEYSPAN_FAULT_SEED", "1"))
STEPS = int(os.environ.get("KEYSPAN_FAULT_STEPS", "5"))
NODES = int(os.environ.get("KEYSPAN_FAULT_NODES", "5"))


def put_fault(run, draw):
    drill = run.cluster.drill
    victim = run.leader() if draw.random() < 0.4 else draw.choice(run.up)
    other = draw.choice([node for node in run.up if node != victim])
    rest = ",".join(str(node) for node in run.up if node != victim)
    seconds = draw.uniform(*draw.choice([(0.1, 0.6), (0.1, 4), (2.6, 3.4)]))
    kind = draw.choice(["crash", "kill", "pause", "cut", "mute", "deaf", "pair", "minority", "blackout", "flap"])
    print(f"{kind} {victim} (and {other}) for {seconds:.2f} s")
    if kind == "crash":
        run.crash(victim)
        run.work(seconds)
        run.restart(victim, *draw.choice([[], ["--wipe"]]))
        run.rejoin(victim)
        run.await_voters()
        return
    if kind == "kill":  # the programs alone, in the middle of their calls
        with run.fault("endanger", victim):
            run.kill_programs(victim)
        run.rejoin(victim)
        return

    before = run.incarnations()
    start = {
        "pause": ["pause", victim],
        "cut": ["cut", victim],
        "flap": ["cut", victim],
        "mute": ["cut", victim, "--one-way"],
        "deaf": ["cut", rest, "--one-way"],
        "pair": ["cut", victim, "--from", other],
        "minority": ["cut", f"{victim},{other}"],
        "blackout": ["blackout"],
    }[kind]
    at_risk = {"pair": [], "blackout": [], "minority": [victim, other]}.get(kind, [victim])
    with run.fault("endanger", *at_risk):
        for _ in range(5 if kind == "flap" else 1):
            drill(*start)
            run.work(seconds / 5 if kind == "flap" else seconds)
            drill(*(["resume", victim] if kind == "pause" else ["heal"]))
            run.work(draw.uniform(0, 0.4))
    run.await_whole()
    expelled = [node for node, incarnation in run.incarnations().items() if incarnation != before[node]]
    assert set(expelled) <= set(at_risk)
    run.rejoin(*expelled)


def play(run):
    draw = random.Random(SEED)
    for _ in range(STEPS):
        put_fault(run, draw)
        run.work(draw.uniform(0, 1))
    wait_for("load on every node", lambda: all(map(run.runs, run.up)))
    run.verdict()


@pytest.mark.parametrize("pages", [{}, {"page_load": 4}], ids=["usual_pages", "pages_hot_enough_to_pin"])
def test_random_faults(scenario, pages):
    play(scenario(nodes=NODES, **pages))


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="an agent with one core has no other thread")
def test_random_faults_beside_helper_threads(scenario):
    run = scenario(nodes=NODES, config=FORCED_HELPERS)
    play(run)
    assert run.cluster.ask_agent(run.witness(), "activity")["counters"]["steps_on_helper"] > 0


def test_random_faults_with_every_setting_at_its_default(scenario):
    play(scenario(nodes=NODES, config=ALL_DEFAULTS))
