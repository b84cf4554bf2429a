"""Heads move under load, towards processes that call their objects much, and nodes crash meanwhile."""

import contextlib
import itertools
import subprocess
import sys

import pytest
from recording import BIN, FIRST_SET_KEY, PATIENCE, ask, wait_for
from weather import Weather

# Asks for the status of one set and one queue, flat out, which changes neither.
CALLER = """
import ctypes, sys, threading
libc, IPC_STAT = ctypes.CDLL(None), 2
def repeat(call, *arguments):
    status = ctypes.create_string_buffer(256)
    while call(*arguments, IPC_STAT, status) == 0:
        pass
for _ in range(8):
    threading.Thread(target=repeat, args=(libc.semctl, int(sys.argv[1]), 0)).start()
    threading.Thread(target=repeat, args=(libc.msgctl, int(sys.argv[2]))).start()
"""


def targets(run):
    """The first set and the first queue of the recorded load."""
    found = ask(run.cluster, run.witness(), "objects")["objects"]
    first = {one["kind"]: one for one in found if one["key"] == FIRST_SET_KEY}
    return [first["set"], first["queue"]]


def chains(run):
    return [[int(name.removeprefix("node")) for name in one["chain"]] for one in targets(run)]


@contextlib.contextmanager
def calling_from(run, node):
    command = [sys.executable, "-S", "-c", CALLER, *(one["id"] for one in targets(run))]
    caller = run.cluster.start(node, command, stdin=subprocess.DEVNULL)
    try:
        yield
    finally:
        caller.terminate()
        caller.wait(PATIENCE)


def draw_heads(run, node):
    with calling_from(run, node):
        wait_for(f"the heads to reach node {node}", lambda: all(chain[0] == node for chain in chains(run)), pause=0.2)


@pytest.mark.parametrize("copies", [2, 3])
def test_heads_follow_a_caller_from_node_to_node(scenario, copies):
    run = scenario(config=f"copies = {copies}\n", load=0.004, sets=8, queues=2)
    for node in itertools.islice(itertools.cycle(run.up), 7):
        draw_heads(run, node)
    run.verdict(killed=[], lost_pages=0)


def test_heads_reach_a_node_where_a_memory_hog_is_stopped(scenario):
    run = scenario(config="memory_mb = 512\n", load=0.004, sets=8, queues=2)
    hog = ["setpriv", "--reuid=61001", BIN / "memory_hog", "fill", 1, 1 << 20, 1]
    assert run.cluster.run(0, hog).stdout.split()[1] == "SIGBUS"
    for node in [*run.up, 0]:  # node 0 may have had them at first
        draw_heads(run, node)
    run.verdict(killed=[], lost_pages=0)


@pytest.mark.parametrize("role", ["old_head", "new_head", "leader"])
def test_a_node_crashes_while_heads_move(scenario, role):
    run = scenario(load=0.002, sets=8, queues=2, page_load=0.01)
    leader = run.leader()
    old, new = [node for node in run.up if node != leader][-2:]
    victim = {"old_head": old, "new_head": new, "leader": leader}[role]
    witness = run.witness(victim)
    draw_heads(run, old)
    run.await_whole()
    with Weather(run.cluster, "--delay-ms", 15):  # so that a move lasts long enough to be hit
        with calling_from(run, new):
            wait_for("a move", lambda: ask(run.cluster, witness, "status")["shards"]["repairing"], pause=0.002)
            run.crash(victim)
            run.await_expulsion(victim)
        run.await_whole()
        draw_heads(run, run.up[-1])
        run.verdict(killed=[victim])
