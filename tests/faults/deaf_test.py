"""A node's requests arrive, but the answers do not. Its receivers must take no message with them."""

import pytest
from cuts_test import others
from firewalls_test import address, block_tcp, block_full_datagrams, unblock_tcp
from random_test import play
from recording import FIRST_SET_KEY, PATIENCE, ask

SMALL, LARGE = 8, 512  # words; a large text travels by TCP


def busy_queues(scenario, words, **options):
    """Receivers pause, so that they usually find a message waiting."""
    return scenario(message_words=words, workers=9, receiver_pause_ms=100, **options)


@pytest.mark.parametrize("words", [SMALL, LARGE], ids=["small", "large"])
def test_a_node_receives_nothing(scenario, words):
    run = busy_queues(scenario, words)
    run.isolate(4, lambda: run.cluster.drill("cut", others(run, 4), "--one-way"), kind="deafen")
    run.heal()
    run.rejoin(4)
    run.verdict(killed=[4], lost_pages=0)


def one_queue_and_an_outsider(scenario):
    """That node has no copy of the queue, so the others go on sending when it is cut."""
    run = busy_queues(scenario, LARGE, queues=1, page_load=0)
    (chain,) = (found["chain"] for found in ask(run.cluster, 0, "objects")["objects"]
                if found["kind"] == "queue" and found["key"] == FIRST_SET_KEY)
    victim = max(node for node in run.up if f"node{node}" not in chain)
    return run, victim, f"ip daddr {address(run, victim)}"


def test_a_node_receives_only_small_datagrams(scenario):
    run, victim, packets = one_queue_and_an_outsider(scenario)
    run.isolate(victim, lambda: (block_tcp(run, packets), block_full_datagrams(run, packets)), kind="deafen")
    unblock_tcp(run)
    run.rejoin(victim)
    run.verdict(killed=[victim], lost_pages=0)


def test_a_node_receives_no_tcp_for_a_while(scenario):
    run, victim, packets = one_queue_and_an_outsider(scenario)
    with run.fault("disturb", victim):
        block_tcp(run, packets)
        echoes = "$id = msgget(1, 01600); msgsnd($id, pack('q a6000', 1), 0) && msgrcv($id, $text, 6000, 0, 0) or die for 1..10"
        # In a space of its own, since a send waits for its space's pages, which need TCP.
        run.cluster.keyspan("run", "--node", victim, "--space", "echoes", "--", "perl", "-e", echoes, timeout=PATIENCE)
        unblock_tcp(run)
    run.verdict(killed=[], lost_pages=0)


def test_random_faults_beside_large_messages(scenario):
    play(scenario(message_words=LARGE))
