"""Faults while a queue is full, a node's processes make identical gets, and ftok hands out keys."""

import random
import subprocess

import pytest
from loss_test import python
from random_test import SEED, STEPS, put_fault
from recording import BIN, ask, is_whole, run_checked, wait_for


def test_random_faults_at_a_full_queue_and_crowded_keys(scenario):
    draw = random.Random(SEED)
    run = scenario(racers=8, queues=2, workers=12, sleepers=0, load=0.1, receiver_pause_ms=20)
    for _ in range(STEPS):
        put_fault(run, draw)
        run.work(draw.uniform(0, 1))
    run.verdict()
    calls = run_checked([BIN / "history-check", run.folder, "--dump"]).stdout.splitlines()
    assert any(" send " in call and "EAGAIN" in call for call in calls), "no queue was ever full"


# The roots of these file systems share an inode number, and each two the low 8 bits of their device numbers. So only
# the cluster's record tells their keys apart.
MOUNT = """
import ctypes, os
libc = ctypes.CDLL(None)
assert libc.mount(b"none", b"/mnt", b"tmpfs", 0, None) == 0
alike, pairs = {}, []
for name in range(4000):
    os.mkdir(path := f"/mnt/{name}")
    assert libc.mount(b"none", path.encode(), b"tmpfs", 0, None) == 0
    (group := alike.setdefault(os.stat(path).st_dev & 0xFF, [])).append(name)
    pairs += group if len(group) == 2 else []
    if len(pairs) == 80:
        break
print(*pairs, flush=True)
os.read(0, 1)
"""

FTOK = """
for name in sys.argv[1:]:
    print(name, libc.ftok(f"/mnt/{name}".encode(), 1), flush=True)
"""


@pytest.fixture
def mounted():
    """The names of those mounts, and a command prefix for their namespace."""
    command = ["unshare", "--mount", "--propagation", "slave", "/usr/bin/python3", "-c", MOUNT]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as holder:
        yield holder.stdout.readline().split(), ["nsenter", f"--mount=/proc/{holder.pid}/ns/mnt"]


def test_ftok_keeps_its_keys_while_every_node_crashes_in_turn(make_cluster, mounted):
    every_name, enter = mounted
    cluster = make_cluster(nodes=4)
    draw = random.Random(SEED)
    answers = set()
    for victim in range(4):
        names = every_name[: 20 * (victim + 1)]
        others = [node for node in range(4) if node != victim]
        askers = [
            subprocess.Popen(
                enter + cluster.command(node, [*python(FTOK), *draw.sample(names, len(names))]),
                stdout=subprocess.PIPE,
                text=True,
            )
            for node in others
        ]
        answers.add(askers[0].stdout.readline().strip())
        cluster.drill("crash", victim)
        for asker in askers:
            answers.update(line.strip() for line in asker.stdout)
            assert asker.wait() == 0
        cluster.drill("restart", victim)
        wait_for("its return", lambda: is_whole(cluster, range(4)))
        wait_for("three voters", lambda: sum(node["voter"] for node in ask(cluster, 0, "status")["nodes"]) == 3)
    keys = {int(answer.split()[1]) for answer in answers}
    assert len(answers) == len(keys) == 80 and min(keys) > 0, sorted(answers)
