"""The network delays, loses, repeats and reorders packets, while nodes fail."""

import os
import random
import re
import statistics
import time
from contextlib import contextmanager

import pytest
from random_test import SEED, STEPS, put_fault
from recording import ask, is_whole, members, run_checked, wait_for
from weather import Weather, inside

WEATHERS = {
    "stormy": ["--delay-ms", 0.3, "--loss", 1, "--repeats", 5, "--late", 5],
    "stale": ["--repeats", 20, "--late", 0.5, "--late-ms", 5000],  # some outlive a lease, or their sender
}
CROWD = 8000  # parcels of calls a second, above which a node of two cores asks for aggregators


@pytest.mark.parametrize("pages", [{}, {"page_load": 4}], ids=["usual_pages", "pages_hot_enough_to_pin"])
@pytest.mark.parametrize("weather", WEATHERS)
def test_random_faults_in_bad_weather(scenario, weather, pages):
    draw = random.Random(SEED)
    run = scenario(racers=6, **pages)
    with Weather(run.cluster, *WEATHERS[weather]) as line:
        run.note("disturb", *run.up)
        for _ in range(STEPS):
            run.work(draw.uniform(0, 2))
            put_fault(run, draw)
        run.verdict()
        for option, count in zip(("--loss", "--repeats", "--late"), line.counts(), strict=True):
            assert count > 0 or option not in WEATHERS[weather]


def parcels_to(run, node):
    """How many parcels reach this node in a second."""
    address = members(run.status())[node]["address"].partition(":")[0]
    rule = f"ip daddr {address} meta l4proto udp @th,64,8 2 counter"  # the first byte marks a parcel
    nft = inside(run.cluster, "nft")
    began = time.monotonic()
    run_checked([*nft, f"table ip tally {{ chain in {{ type filter hook input priority 1; {rule}; }}; }}"])
    run.work(1)
    listing = run_checked([*nft, "list table ip tally"]).stdout
    seconds = time.monotonic() - began
    run_checked([*nft, "delete table ip tally"])
    return int(re.search(r"packets (\d+)", listing)[1]) / seconds


@contextmanager
def two_cores_for(node):
    """An agent that is started meanwhile inherits them."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, [cores[(2 * node + i) % len(cores)] for i in range(2)])
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)


def await_aggregator(run):
    """Returns the hot queue's head, and the node that is passing on the most parcels for others."""
    rates = []

    def aggregated():
        return {node: ask(run.cluster, node, "status")["parcels_aggregated"] for node in run.up}

    def found():
        objects = ask(run.cluster, run.witness(), "objects")["objects"]
        chain = [int(name[4:]) for one in objects if one["kind"] == "queue" for name in one["chain"]]
        before = aggregated()
        rates.append(parcels_to(run, chain[0]))
        passed_on = {node: count - before[node] for node, count in aggregated().items() if node not in chain}
        busiest = max(passed_on, key=passed_on.get)
        return (chain[0], busiest) if passed_on[busiest] > 100 else None

    try:
        return wait_for("an aggregator", found)
    except TimeoutError:
        run.verdict()
        # Not every parcel counts towards a crowd.
        assert statistics.median(rates) < 1.25 * CROWD, "the head was crowded, yet no node aggregated for it"
        pytest.skip("this machine is too busy to crowd a node")


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 16, reason="a crowd needs 8,000 parcels a second")
def test_aggregators_and_their_crowded_node_fail(scenario):
    run = scenario(nodes=24, holders=[0], begin=False, queues=1, load=0.1, workers=6, sleepers=0)
    with Weather(run.cluster, "--delay-ms", 0.3, "--loss", 0.05, "--repeats", 1, "--late", 0.2):
        # An agent judges the network by the shortest round trip of its life, and a crowd by its cores.
        for node in run.up:
            run.cluster.drill("crash", node)
        for node in run.up:
            with two_cores_for(node):
                run.cluster.drill("restart", node)
        run.cluster.run(0, ["true"])
        wait_for("the reboot", lambda: is_whole(run.cluster, run.up))
        run.begin()

        head, aggregator = await_aggregator(run)
        with run.fault("disturb", aggregator, head):
            run.cluster.drill("cut", aggregator, "--from", head, "--one-way")
        run.work(2)
        run.heal()

        _, paused = await_aggregator(run)
        run.isolate(paused, lambda: run.cluster.drill("pause", paused))
        run.cluster.drill("resume", paused)  # it still holds others' parcels
        run.rejoin(paused)
        run.await_voters()

        victims = [paused]
        for role in (1, 0):
            victims.append(await_aggregator(run)[role])
            run.crash(victims[-1])
            run.await_whole()
            with two_cores_for(victims[-1]):
                run.restart(victims[-1])
            run.rejoin(victims[-1])
            run.await_voters()
        run.verdict(killed=set(victims))
