"""One process's trouble must not hold up the others on its node."""

import contextlib
import itertools
import signal

import pytest
from support import PairedCluster
from test_ends import Puppet

NODE, FAR, NEAR = 0, (3, 4), 1
KEYS = itertools.count(1)


def make(cluster, maker, call, is_placed):
    while True:
        key = next(KEYS)
        id = maker(call.format(key))
        listed = cluster.ask_agent(NODE, "objects")["objects"]
        if is_placed({int(name[4:]) for found in listed if found["key"] == key for name in found["chain"]}):
            return id


@contextlib.contextmanager
def silenced(cluster):
    """With every copy paused, a shard cannot move."""
    for node in FAR:
        cluster.drill("pause", node)
    try:
        yield
    finally:
        for node in FAR:
            cluster.drill("resume", node)


@pytest.mark.parametrize("leaves", ["nothing", "a lock", "a call", "an attachment"])
def test_an_end_whose_home_is_silent(leaves, tmp_path):
    with PairedCluster(5) as cluster:
        victim, bystander, witness, other = (Puppet(cluster, node, tmp_path) for node in (NODE, NODE, NODE, NEAR))
        bystander.link.settimeout(10)
        kind = "shmget({}, 4096" if leaves == "an attachment" else "semget({}, 1"
        far = make(cluster, bystander, f"libc.{kind}, 0o1600)", lambda chain: chain == set(FAR))
        near = make(cluster, bystander, "libc.semget({}, 1, 0o1600)", lambda chain: not chain & set(FAR))
        if leaves == "an attachment":
            question, undone = f"nattch({far})", 0
            assert victim(f"shmat({far})") == 0
        else:
            question, undone = f"semctl({far}, GETVAL)", 1
            assert victim(f"semop({far}, (0, 1, 0), (0, -1, UNDO))") == 0
            assert leaves != "nothing" or victim(f"semop({far}, (0, 1, UNDO))") == 0

        with silenced(cluster):
            if leaves == "a call":
                victim.begin(f"semop({far}, (0, 5, UNDO))")
                victim.await_call()
            victim.kill_unseen()
            assert bystander(f"semop({near}, (0, 1, 0)), os.system('true')") == (0, 0)
            assert not victim.is_seen_to_end()
        assert victim.result() == "ended"
        assert (witness(question), other(question)) == (undone, undone)
