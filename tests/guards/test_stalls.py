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


def test_a_stalled_write_to_a_segments_file(site):
    segment = site.rogue("c('shmget', 0, 16 * PAGE, 0o666)")
    address = site.bystander(f"c('shmat', {segment}, 0, 0)")
    site.rogue(f"stall_a_write(descriptor_of({segment}, 0))")
    assert site.bystander(f"store({address} + 9 * PAGE, 5)") == 5
    assert site.rogue.process.wait(60) == -signal.SIGKILL
    assert "of user 61002" in site.log()
    site.assert_unharmed()


def test_a_stalled_write_that_keeps_running(site):
    segment = site.rogue("c('shmget', 0, 16 * PAGE, 0o600)")
    address = site.rogue(f"c('shmat', {segment}, 0, 0)")
    site.rogue(f"stall_a_write(descriptor_of({segment}, 0), spin=True)")
    site.rogue.begin(f"store({address} + 9 * PAGE, 5)")
    assert site.rogue.process.wait(60) == -signal.SIGKILL
    site.assert_unharmed()


def test_a_stalled_write_that_keeps_running_outside_the_node(site):
    segment = site.rogue("c('shmget', 0, 16 * PAGE, 0o666)")
    address = site.bystander(f"c('shmat', {segment}, 0, 0)")
    child = site.rogue(f"stall_in_a_child(descriptor_of({segment}, 0))")
    assert site.bystander(f"store({address} + 9 * PAGE, 5)") == 5
    assert site.rogue(f"os.waitpid({child}, 0)[1]") == signal.SIGKILL, "only the holder is killed"
    site.assert_unharmed()


def test_a_queue_of_stalled_writes(site):
    segment = site.rogue("c('shmget', 0, 16 * PAGE, 0o666)")
    address = site.bystander(f"c('shmat', {segment}, 0, 0)")
    memfd = site.rogue(f"descriptor_of({segment}, 0)")
    site.rogue(f"[os.fork() or kernel('pwrite', {memfd}, stalled_buffer(), 2 * PAGE, 0) and os._exit(0) for _ in range(60)]")
    time.sleep(1)
    assert site.bystander(f"store({address} + 9 * PAGE, 5)") == 5
    site.assert_unharmed()


def test_an_attachment_in_shreds(site):
    site.rogue.begin("shred(60000)")
    time.sleep(2 * PAST_THE_LEASE)
    site.assert_unharmed()


def test_a_flood_of_abandoned_requests(site):
    site.rogue("flood_and_run(6)")
    site.assert_unharmed()


@pytest.mark.parametrize("seed", [1, 2])
def test_wild_requests_to_the_pager(site, seed):
    assert site.rogue(f"random_requests({seed}, 1500)") > 560
    site.assert_unharmed()
