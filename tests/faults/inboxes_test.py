"""A receiver takes no message that it cannot store in its segment."""

import errno
import os
import signal
import subprocess

import pytest
from loss_test import BUSY, lose_busy_page, python
from recording import ask, is_whole, members, run_checked, status_from, wait_for
from weather import Weather, inside

QUEUES = "for key in range(100, 140): libc.msgget(key, 0o1600)"
RECEIVE = """
inbox = ctypes.c_void_p(ctypes.addressof(attach().contents) + {offset})
queue = libc.msgget({key}, 0)
print(flush=True)
sys.stdin.readline()
size = libc.msgrcv(queue, inbox, 8192, 0, {flags})
print(size if size >= 0 else -ctypes.get_errno(), flush=True)
"""
NOWAIT = 0o4000
LOST = BUSY * 8


def queue_apart_from(cluster, node):
    cluster.run(0, python(QUEUES))
    objects = ask(cluster, 0, "objects")["objects"]
    return next(found["key"] for found in objects if found["key"] >= 100 and f"node{node}" not in found["chain"])


def send(cluster, key):
    cluster.run(1, python(f"assert libc.msgsnd(libc.msgget({key}, 0), (1).to_bytes(72, 'little'), 64, 0) == 0"))


def receive(cluster, key, offset):
    return int(cluster.run(0, python(RECEIVE.format(offset=offset, key=key, flags=NOWAIT)), input="").stdout)


def test_a_receive_into_a_lost_page_leaves_its_message(make_cluster):
    cluster = make_cluster(nodes=4)
    key = queue_apart_from(cluster, 3)
    lose_busy_page(cluster)
    send(cluster, key)
    assert [receive(cluster, key, offset) for offset in (LOST + 64, LOST - 32)] == [-errno.EFAULT] * 2
    assert receive(cluster, key, LOST - 72) == 64  # only the unused part of its buffer is lost
    assert receive(cluster, key, LOST) == -errno.ENOMSG


@pytest.fixture
def stuck(make_cluster):
    """A receiver on node 0, whose buffer ends in the page of a node that has crashed and may return."""
    cluster = make_cluster(nodes=4, config="[pages]\nlost_wait_ms = 600000")
    key = queue_apart_from(cluster, 3)
    lose_busy_page(cluster, restart=False)
    send(cluster, key)
    receiver = cluster.start(0, python(RECEIVE.format(offset=LOST - 32, key=key, flags=0)), stdin=subprocess.DEVNULL,
                             stdout=subprocess.PIPE)
    receiver.stdout.readline()
    return cluster, key, receiver


@pytest.mark.xfail(strict=False, raises=subprocess.TimeoutExpired, reason="known issue: lost-inbox-stalls-queue")
def test_a_receive_that_waits_for_its_page_holds_up_no_other_receiver(stuck):
    cluster, key, _ = stuck
    send(cluster, key)
    cluster.run(1, python(RECEIVE.format(offset=0, key=key, flags=NOWAIT)), input="", timeout=10)


def test_a_receive_that_waits_for_one_page_holds_up_no_other(stuck):
    cluster, _, receiver = stuck
    for value in range(5):
        cluster.run(1, python(f"attach()[{BUSY - 100}] = {value}"), timeout=60)
    assert receiver.poll() is None


def test_a_crash_of_a_node_that_takes_the_buffers_page_loses_no_message(make_cluster):
    cluster = make_cluster(nodes=4, config="[limits]\nmsgmnb = 4000000")
    key, count = queue_apart_from(cluster, 3), 400
    queue = f"libc.msgget({key}, 0)"

    def drain(buffer):
        return python(f"inbox = {buffer}\nwhile libc.msgrcv({queue}, inbox, 8000, 0, {NOWAIT}) > 0: print(flush=True)")

    for _ in range(8):
        wait_for("the repair", lambda: status_from(cluster, 3) and is_whole(cluster, range(4)))
        cluster.run(0, python(f"libc.shmctl(libc.shmget(7, 0, 0), 0, None)\n"
                              f"for _ in range({count}): libc.msgsnd({queue}, (1).to_bytes(8008, 'little'), 8000, 0)"))
        cluster.start(3, python("w = attach(0o1000)\nprint(flush=True)\nwhile True: w[0] += 1"), stdout=subprocess.PIPE).stdout.readline()
        receiver = cluster.start(1, drain("ctypes.byref(attach().contents, 64)"), stdout=subprocess.PIPE)
        lines = "".join(receiver.stdout.readline() for _ in range(10))
        cluster.drill("restart", 3)
        lines += receiver.stdout.read() + cluster.run(0, drain("ctypes.create_string_buffer(8008)")).stdout
        assert len(lines) == count


RIVAL = """
inbox, queue = ctypes.addressof(attach().contents) + {offset}, libc.msgget(100, 0)
print(flush=True)
sys.stdin.readline()
while libc.msgrcv(queue, ctypes.c_void_p(inbox), 8192, {wanted}, 0o4000) > 0: print(flush=True)
assert ctypes.get_errno() == {ENOMSG}
"""


@pytest.mark.parametrize("types", [1, 6])
def test_receivers_whose_buffers_share_pages_do_not_wait_for_each_other(make_cluster, types):
    cluster = make_cluster(nodes=3, config="[limits]\nmsgmnb = 4000000")
    count = 300  # a deadlock would end only after 10 s
    cluster.run(0, python(f"attach(0o1000)\nqueue = libc.msgget(100, 0o1600)\n"
                          f"for i in range({count}): libc.msgsnd(queue, (i % {types} + 1).to_bytes(6008, 'little'), 6000, 0)"))
    programs = [python(RIVAL.format(offset=i * 1500, wanted=i % types + 1, ENOMSG=errno.ENOMSG)) for i in range(6)]
    rivals = [cluster.start(i % 3, program, stdin=subprocess.PIPE, stdout=subprocess.PIPE) for i, program in enumerate(programs)]
    for rival in rivals:
        rival.stdout.readline()
    for rival in rivals:
        rival.stdin.close()
    assert [rival.wait(timeout=120) for rival in rivals] == [0] * 6
    assert sum(len(rival.stdout.read()) for rival in rivals) == count


@pytest.mark.parametrize("protection", [0, 1], ids=["hidden", "read_only"])
def test_a_bad_pointer_into_a_segment_drops_its_message_as_on_linux(make_cluster, protection):
    cluster = make_cluster(nodes=3)
    cluster.run(0, python("attach(0o1000), libc.msgget(100, 0o1600)"))
    send(cluster, 100)
    hidden = f"w = attach(); libc.mprotect(w, 4096, {protection}); print(libc.msgrcv(libc.msgget(100, 0), w, 64, 0, 0), ctypes.get_errno())"
    assert cluster.run(0, python(hidden)).stdout == f"-1 {errno.EFAULT}\n"
    assert receive(cluster, 100, 0) == -errno.ENOMSG


def test_a_receiver_whose_page_cannot_come_leaves_its_message(make_cluster):
    cluster = make_cluster(nodes=4)
    key = queue_apart_from(cluster, 3)
    cluster.run(0, python("import os; libc.shmget(7, 16 << 20, 0o1600); ctypes.memmove(attach(), os.urandom(16 << 20), 16 << 20)"))
    programs = [python(RECEIVE.format(offset=offset, key=key, flags=0)) for offset in range(0, 16 << 20, 1 << 20)]
    receivers = [cluster.start(3, program, stdin=subprocess.PIPE, stdout=subprocess.PIPE) for program in programs]
    for receiver in receivers:
        receiver.stdout.readline()
        send(cluster, key)
    victim = members(ask(cluster, 0, "status"))[3]
    chain = f"type filter hook input priority 0; ip daddr {victim['address'].partition(':')[0]} meta l4proto tcp drop;"
    run_checked([*inside(cluster, "nft"), f"table ip wall {{ chain in {{ {chain} }}; }}"])
    for receiver in receivers:
        receiver.stdin.close()
    wait_for("the expulsion", lambda: members(ask(cluster, 0, "status"))[3]["incarnation"] != victim["incarnation"])
    run_checked([*inside(cluster, "nft"), "delete table ip wall"])
    wait_for("the receivers' ends", lambda: all(receiver.poll() is not None for receiver in receivers))
    wait_for("the pages' return", lambda: is_whole(cluster, range(4)) and not status_from(cluster, 0)["pages"]["lost"])
    unserved = [receiver for receiver in receivers if not receiver.stdout.read()]
    assert unserved and [receive(cluster, key, 0) for _ in unserved] == [64] * len(unserved)


WORKER = """
w, queue, done = attach(), libc.msgget({key}, 0), libc.semget(0, 1, 0o600)
inbox = ctypes.byref(w.contents, {offset})
print(flush=True)
while libc.msgrcv(queue, inbox, 8000, 0, 0) > 0:
    print(flush=True)
    libc.semop(done, (ctypes.c_short * 3)(0, 1, 0), 1)
"""


def test_workers_that_release_lose_no_message_on_a_node_with_no_tcp(make_cluster):
    cluster = make_cluster(nodes=4, config="[limits]\nmsgmnb = 4000000")
    key, count = queue_apart_from(cluster, 3), 60
    queue = f"libc.msgget({key}, 0)"
    cluster.run(0, python("libc.shmget(7, 16 << 20, 0o1600)"))
    workers = [cluster.start(3, python(WORKER.format(key=key, offset=i << 20)), stdout=subprocess.PIPE) for i in range(16)]
    for worker in workers:
        worker.stdout.readline()
    victim = members(ask(cluster, 0, "status"))[3]
    chain = f"type filter hook input priority 0; ip daddr {victim['address'].partition(':')[0]} meta l4proto tcp drop;"
    run_checked([*inside(cluster, "nft"), f"table ip wall {{ chain in {{ {chain} }}; }}"])
    cluster.run(0, python(f"for i in range({count}): libc.msgsnd({queue}, bytes([i + 1]) * 8008, 8000, 0)"))
    wait_for("the expulsion", lambda: members(ask(cluster, 0, "status"))[3]["incarnation"] != victim["incarnation"])
    run_checked([*inside(cluster, "nft"), "delete table ip wall"])
    received = "".join(worker.communicate(timeout=60)[0] for worker in workers)
    left = cluster.run(0, python(f"while libc.msgrcv({queue}, ctypes.create_string_buffer(8008), 8000, 0, {NOWAIT}) > 0: print()")).stdout
    assert len(received + left) == count


SIGNALLED = """
import os, signal
signal.signal(signal.SIGUSR1, lambda *_: None)
inbox = ctypes.byref(attach().contents, {offset})
print(os.getpid(), flush=True)
print(libc.msgrcv(libc.msgget(100, 0), inbox, 8, 0, 0), flush=True)
sys.stdin.read()
"""
MASTER = """
import os, signal
attach()[100], queue = 1, libc.msgget(100, 0)
for _ in {pids}: assert libc.msgsnd(queue, (1).to_bytes(16, 'little'), 8, 0) == 0
os.kill({pids}[-1], signal.SIGUSR1)
assert libc.msgctl(queue, 0, None) == 0
"""


@pytest.mark.parametrize("count", [1, 6])
def test_a_signal_takes_no_message_back_while_its_page_comes(make_cluster, count):
    cluster = make_cluster(nodes=4)
    cluster.run(0, python("attach(0o1000), libc.msgget(100, 0o1600)"))
    workers, pids = [], []
    for i in range(count):
        workers.append(cluster.start(1 + i % 2, python(SIGNALLED.format(offset=16 * i)), stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        pids.append(int(workers[-1].stdout.readline()))
        wait_for("its sleep", lambda: sum(len(each.get("sleepers", [])) for each in ask(cluster, 0, "objects")["objects"]) == len(workers))
    with Weather(cluster, "--delay-ms", 5):
        cluster.run(0, python(MASTER.format(pids=pids)))
        assert [worker.stdout.readline() for worker in workers] == ["8\n"] * count
    assert [worker.communicate()[0] for worker in workers] == [""] * count


def test_a_receive_that_fails_puts_no_page_at_risk(make_cluster):
    cluster = make_cluster(nodes=4, config="[pages]\nlost_wait_ms = 500")
    key = queue_apart_from(cluster, 3)
    lose_busy_page(cluster)
    cluster.run(0, python(f"attach()[{BUSY - 100}] = 42"))
    send(cluster, key)
    agent = status_from(cluster, 3)["agent_pid"]
    program = python(RECEIVE.format(offset=LOST - 32, key=key, flags=0) + "sys.stdin.read()")
    receiver = cluster.start(3, program, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    receiver.stdout.readline()
    print(file=receiver.stdin, flush=True)
    assert int(receiver.stdout.readline()) == -errno.EFAULT  # it has fetched the first of its two pages
    os.kill(agent, signal.SIGKILL)
    cluster.drill("restart", 3)
    assert cluster.run(0, python(f"print(attach()[{BUSY - 100}])"), check=False).stdout == "42\n"
