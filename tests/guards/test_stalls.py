"""A user tries to block or crash the agent. Were it blocked for a lease, the node's programs would be killed."""

import os
import select
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest
from localcluster import eventually
from test_escapes import with_fuse

PAST_THE_LEASE = 4
PATIENCE_WITH_A_USER = 0.3


@pytest.mark.parametrize(
    "name, kind, packets",
    [
        ("programs.sock", socket.SOCK_SEQPACKET, "[bytes(16), b'unread']"),
        ("pager.sock", socket.SOCK_SEQPACKET, "[request(GUARD), b'bad', b'unread']"),
        ("programs.sock", socket.SOCK_SEQPACKET, "[b'log:line']"),
    ],
)
def test_descriptors_that_are_slow_to_close(site, name, kind, packets):
    agent = site.pid("node0/agent.pid")
    os.kill(agent, signal.SIGSTOP)  # so that the agent is sure to have the last copies
    site.rogue(f"send_lingering('{name}', {int(kind)}, {packets})")
    os.kill(agent, signal.SIGCONT)
    time.sleep(PAST_THE_LEASE)
    site.assert_unharmed()


def test_a_file_whose_close_never_returns_stalls_nobody_else(site, tmp_path):
    (tmp_path / "send.py").write_text(f"""import sys
sys.path.append("{Path(__file__).parent}")
from rogue import *
file = os.open("fuse/file", os.O_RDONLY)
os.setuid(61002)
pager = connect("pager.sock")
socket.send_fds(pager, [request(GUARD)], [file])
with contextlib.suppress(ConnectionError):
    pager.recv(256)
print("answered", flush=True)
time.sleep(600)""")
    gate = tmp_path / "fuse.gate"
    gate.touch()
    sender = site.start(0, with_fuse("fuse", "send.py", "/usr/bin/python3 -B send.py"), cwd=tmp_path, env=os.environ | {"GATE_CLOSES": "1"}, stdout=subprocess.PIPE)
    try:
        eventually(lambda: (tmp_path / "fuse.waiting").exists() or select.select([sender.stdout], [], [], 0)[0])
        site.bystander.begin("work()")
        assert select.select([site.bystander.process.stdout], [], [], 2)[0]
        assert sender.stdout.readline() == "answered\n"
    finally:
        gate.unlink()


@pytest.mark.parametrize(
    "name, kind, packets",
    [
        ("programs.sock", socket.SOCK_SEQPACKET, "bytes(32), b'unread'"),
        ("programs.sock", socket.SOCK_SEQPACKET, "None, bytes(32)"),
        ("pager.sock", socket.SOCK_SEQPACKET, "None, request(GUARD)"),
        ("pager.sock", socket.SOCK_SEQPACKET, "b'bad', b'unread'"),
        ("programs.sock", socket.SOCK_SEQPACKET, "None, b'log:line'"),
        ("users.sock", socket.SOCK_STREAM, "None, b'{}'"),
    ],
)
def test_files_whose_last_close_never_returns(site, name, kind, packets):
    site.rogue("make_locked_pipe()")
    agent = site.pid("node0/agent.pid")
    os.kill(agent, signal.SIGSTOP)  # so that the agent is sure to have the last copies
    site.rogue(f"send_locked_pipe('{name}', {int(kind)}, {packets})")
    os.kill(agent, signal.SIGCONT)
    site.assert_unharmed()


def test_a_stalled_write_to_the_door(site):
    site.rogue("stall_a_write(connect('programs.sock').detach())")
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


def test_a_user_who_has_stalled_the_agent_gets_no_more_patience(site):
    reader, waits = site.user(61002), []
    for _ in range(6):
        segment = site.rogue("c('shmget', 0, 16 * PAGE, 0o600)")
        address = reader(f"c('shmat', {segment}, 0, 0)")
        site.rogue(f"stall_in_a_child(descriptor_of({segment}, 0))")
        began = time.monotonic()
        reader(f"store({address} + 9 * PAGE, 5)")
        waits.append(time.monotonic() - began)
    assert site.log().count("of user 61002") == 6
    assert min(waits) < PATIENCE_WITH_A_USER <= waits[0]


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


def test_a_backlog_of_wide_calls(site):
    assert site.rogue("call_widely_at_once(2500)") == 2500
    site.assert_unharmed()
    assert "frozen" not in site.log()


def test_a_flood_of_costly_requests(site):
    site.rogue("flood_and_run(6)")
    site.assert_unharmed()


@pytest.mark.parametrize("seed", [1, 2])
def test_wild_requests_to_the_pager(site, seed):
    assert site.rogue(f"random_requests({seed}, 1500)") > 560
    site.assert_unharmed()
