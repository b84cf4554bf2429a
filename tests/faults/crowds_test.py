"""Faults while a queue is full, a node's processes make identical gets, and ftok hands out keys."""

import random
import subprocess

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


# The roots of fresh file systems share an inode number, so only the cluster's record tells their keys apart.
FTOK = """
import os
assert libc.unshare(0x20000) == 0 and os.system("mount --make-rprivate / && mount -t tmpfs none /mnt") == 0
for name in sys.argv[1:]:
    os.mkdir(f"/mnt/{name}")
    assert libc.mount(b"none", f"/mnt/{name}".encode(), b"tmpfs", 0, None) == 0
    print(name, libc.ftok(f"/mnt/{name}".encode(), 1), flush=True)
"""


def test_ftok_keeps_its_keys_while_every_node_crashes_in_turn(make_cluster):
    cluster = make_cluster(nodes=4)
    draw = random.Random(SEED)
    answers = set()
    for victim in range(4):
        names = range(20 * (victim + 1))
        others = [node for node in range(4) if node != victim]
        askers = [
            cluster.start(node, [*python(FTOK), *draw.sample(names, len(names))], stdout=subprocess.PIPE)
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
