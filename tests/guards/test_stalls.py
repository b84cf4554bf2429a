"""A user tries to block or crash the agent. Were it blocked for a lease, the node's programs would be killed."""

import os
import signal
import socket
import time

import pytest

PAST_THE_LEASE = 4


@pytest.mark.parametrize(
    "name, kind, packets",
    [
        ("programs.sock", socket.SOCK_SEQPACKET, "[bytes(16), b'unread']"),
        ("pager.sock", socket.SOCK_SEQPACKET, "[request(GUARD), b'bad', b'unread']"),
        ("programs.bell", socket.SOCK_DGRAM, "[b'ring']"),
    ],
)
def test_descriptors_that_are_slow_to_close(site, name, kind, packets):
    agent = site.pid("node0/agent.pid")
    os.kill(agent, signal.SIGSTOP)  # so that the agent is sure to have the last copies
    site.rogue(f"send_lingering('{name}', {int(kind)}, {packets})")
    os.kill(agent, signal.SIGCONT)
    time.sleep(PAST_THE_LEASE)
    site.assert_unharmed()


def test_a_stalled_ring_of_the_doorbell(site):
    site.rogue("stall_a_write(connect('programs.bell', socket.SOCK_DGRAM).detach())")
    time.sleep(PAST_THE_LEASE)
    site.assert_unharmed()


def test_an_attachment_in_shreds(site):
    site.rogue.begin("shred(60000)")
    time.sleep(2 * PAST_THE_LEASE)
    site.assert_unharmed()


@pytest.mark.parametrize("seed", [1, 2])
def test_wild_requests_to_the_pager(site, seed):
    assert site.rogue(f"random_requests({seed}, 1500)") > 300
    site.assert_unharmed()
