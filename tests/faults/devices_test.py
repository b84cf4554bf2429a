"""Nodes crash while they ask for device numbers and keys. Each has its own mounts, made in its own order."""

import random
import subprocess
from contextlib import ExitStack

from loss_test import python
from random_test import SEED
from recording import BIN, ask, is_whole, run_checked, wait_for

NODES, STEP = 4, 20

# Every root has the same inode number.
MOUNT = """
mount -t tmpfs none /mnt
for name; do mkdir /mnt/$name; mount -t tmpfs none /mnt/$name; done
echo ready; exec cat
"""

LOOK = """
import os
for name in sys.argv[1:]:
    print(name, os.stat(f"/mnt/{name}").st_dev, libc.ftok(f"/mnt/{name}".encode(), 1), flush=True)
"""


def test_device_numbers_and_keys_agree_while_every_node_crashes_in_turn(make_cluster):
    cluster = make_cluster(nodes=NODES)
    draw = random.Random(SEED)
    enter = {}

    def shuffled(count):
        return [str(name) for name in draw.sample(range(count), count)]

    def restart(node):
        run_checked([*enter[node], BIN / "keyspan", "drill", "--dir", cluster.directory, "restart", node])
        wait_for("its return", lambda: is_whole(cluster, range(NODES)))
        wait_for("three voters", lambda: sum(each["voter"] for each in ask(cluster, 0, "status")["nodes"]) == 3)

    def look(node, count):
        command = enter[node] + cluster.command(node, [*python(LOOK), *shuffled(count)])
        return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)

    with ExitStack() as stack:
        for node in range(NODES):
            command = ["unshare", "--mount", "sh", "-ec", MOUNT, "sh", *shuffled(NODES * STEP)]
            holder = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            assert holder.stdout.readline()
            enter[node] = ["nsenter", f"--mount=/proc/{holder.pid}/ns/mnt"]
            restart(node)

        answers = set()
        for victim in range(NODES):
            askers = [look(node, STEP * (victim + 1)) for node in range(NODES) if node != victim]
            answers.add(askers[0].stdout.readline())
            cluster.drill("crash", victim)
            for asker in askers:
                answers.update(asker.stdout)
                assert asker.wait() == 0
            restart(victim)

    names, numbers, keys = (set(map(int, column)) for column in zip(*map(str.split, answers), strict=True))
    assert len(answers) == len(names) == len(numbers) == len(keys) == NODES * STEP, sorted(answers)
    assert min(keys) > 0
