"""One process's trouble must not hold up the others on its node."""

import contextlib
import itertools
import os
import resource
import time

import pytest
from localcluster import LocalCluster, eventually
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
    with LocalCluster(5) as cluster:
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
            victim.kill()
            witness.begin(question)
            assert bystander(f"semop({near}, (0, 1, 0)), os.system('true')") == (0, 0)
            other.begin(question)
        assert (witness.result(), other.result()) == (undone, undone)


def test_a_doorbell_that_fails_leaves_the_agent_marked_asleep(tmp_path):
    """The agent is paused, so only a program can change the mark."""
    with LocalCluster(1) as cluster:
        starved = Puppet(cluster, NODE, tmp_path)
        with open(f"/proc/{starved.host_pid}/maps") as maps:
            bell = next(line.split()[0] for line in maps if "keyspan-bell" in line)
        with open(f"/proc/{starved.host_pid}/map_files/{bell}", "rb", buffering=0) as shared:

            def is_marked_asleep():
                return os.pread(shared.fileno(), 4, 0) != bytes(4)

            def pause_asleep():
                cluster.drill("resume", NODE)
                time.sleep(0.02)
                cluster.drill("pause", NODE)
                return is_marked_asleep()

            resource.prlimit(starved.host_pid, resource.RLIMIT_NOFILE, (0, 0))
            eventually(pause_asleep)
            starved.begin("semctl(0x7fff0000, GETVAL)")
            starved.await_call()
            marked = is_marked_asleep()
            cluster.drill("resume", NODE)
        assert marked
        assert starved.result() == "EINVAL"
