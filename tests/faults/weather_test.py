"""The network delays, loses, repeats and reorders packets, while nodes fail."""

import os
import random
import re

import pytest
from random_test import SEED, STEPS, put_fault
from recording import ask, is_whole, members, run_checked, wait_for
from weather import Weather, inside

WEATHERS = {
    "stormy": ["--delay-ms", 0.3, "--loss", 1, "--repeats", 5, "--late", 5],
    "stale": ["--repeats", 20, "--late", 0.5, "--late-ms", 5000],  # some outlive a lease, or their sender
}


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
        assert all(line.counts()[1:])


def parcel_bytes_to(run, node):
    """For each other node, the bytes of parcels that it sends this one in a second."""
    address = {index: member["address"].partition(":")[0] for index, member in members(run.status()).items()}
    parcels = f"ip daddr {address[node]} meta l4proto udp @th,64,8 2"  # the first byte marks a parcel
    rules = "".join(f"ip saddr {address[sender]} {parcels} counter; " for sender in run.up)
    nft = inside(run.cluster, "nft")
    run_checked([*nft, f"table ip tally {{ chain in {{ type filter hook input priority 1; {rules} }}; }}"])
    run.work(1)
    listing = run_checked([*nft, "list table ip tally"]).stdout
    run_checked([*nft, "delete table ip tally"])
    return dict(zip(run.up, map(int, re.findall(r"bytes (\d+)", listing)), strict=True))


def await_aggregator(run):
    """Returns the hot queue's head and its busiest peer, once several other callers send it next to nothing."""

    def found():
        objects = ask(run.cluster, run.witness(), "objects")["objects"]
        chain = [int(name[4:]) for one in objects if one["kind"] == "queue" for name in one["chain"]]
        sent = parcel_bytes_to(run, chain[0])
        peers = sorted((node for node in run.up if node not in chain), key=sent.get)
        return (chain[0], peers[-1]) if sent[peers[4]] * 5 < sent[peers[-5]] else None

    try:
        return wait_for("an aggregator", found)
    except TimeoutError:
        run.verdict()
        pytest.skip("this machine is too busy to crowd a node")


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 16, reason="a crowd needs 8,000 parcels a second")
def test_aggregators_and_their_crowded_node_fail(scenario):
    run = scenario(nodes=24, holders=[0], begin=False, queues=1, load=0.1, workers=6, sleepers=0)
    with Weather(run.cluster, "--delay-ms", 0.3, "--loss", 0.05, "--repeats", 1, "--late", 0.2):
        # An agent judges the network by the shortest round trip of its life.
        for step in ("crash", "restart"):
            for node in run.up:
                run.cluster.drill(step, node)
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
            run.restart(victims[-1])
            run.rejoin(victims[-1])
            run.await_voters()
        run.verdict(killed=set(victims))
