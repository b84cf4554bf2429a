"""Nodes crash while they ask for device numbers and keys. Each has its own mounts, made in its own order."""

import random
import subprocess
from contextlib import ExitStack

from loss_test import lose_together, python
from random_test import SEED
from recording import BIN, ask, chains_of_sets, is_whole, members, run_checked, status_from, wait_for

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


def test_device_numbers_agree_again_once_their_shard_is_reborn(make_cluster):
    cluster = make_cluster(nodes=6)
    in_shard_0 = """
for key in range(1, 1 << 20):
    made = libc.semget(key, 1, 0o1600)
    if made % 1024 == 0: break
    libc.semctl(made, 0, 0)
"""
    cluster.run(0, python(in_shard_0))
    (victims,) = chains_of_sets(cluster).values()
    witness = next(node for node in range(6) if node not in victims)
    lose_together(cluster, victims)

    def is_reported():
        status = status_from(cluster, witness)
        return status["shards"]["lost"] > 0 and all(node["state"] == "up" for node in members(status).values())

    def number(node):
        return int(cluster.run(node, ["stat", "-c", "%d", BIN]).stdout)

    wait_for("the loss to be reported", is_reported)
    look_twice = f"import os\nfor _ in range(2): print(os.stat('{BIN}').st_dev, flush=True); input()"
    walker = cluster.start(victims[0], python(look_twice), stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    meanwhile = int(walker.stdout.readline())
    assert number(victims[0]) == meanwhile

    cluster.keyspan("recover", "--node", witness, "accept-loss")
    wait_for("a whole cluster", lambda: is_whole(cluster, range(6)))
    assert {number(node) for node in range(6)} == {number(witness)} != {meanwhile}
    assert int(walker.communicate("\n\n", timeout=60)[0]) == meanwhile
