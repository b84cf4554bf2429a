"""What cannot survive is reported, and never answered from an old or empty copy."""

import errno
import signal
import subprocess
import sys

from recording import ask, chains_of_sets, is_whole, members, status_from, wait_for

PRELUDE = """
import ctypes, sys
libc = ctypes.CDLL(None, use_errno=True)
libc.shmat.restype = ctypes.POINTER(ctypes.c_uint64)
def attach(flags=0): return libc.shmat(libc.shmget(7, 1 << 20, flags | 0o600), None, 0)
"""
FINISHED, READ, BUSY = (page * 512 for page in (10, 50, 90))


def lose_together(cluster, victims):
    cluster.drill("cut", ",".join(map(str, victims)))  # so that neither outlives the other to some purpose
    for node in victims:
        cluster.drill("crash", node)
    cluster.drill("heal")
    for node in victims:
        cluster.drill("restart", node)


def python(program):
    return [sys.executable, "-c", PRELUDE + program]


def lose_busy_page(cluster, restart=True):
    beat = f"w = attach(0o1000)\nw[{BUSY}] = 1\nprint(flush=True)\nwhile True: w[{BUSY}] += 1"

    def whole_report():
        pages = status_from(cluster, 0)["pages"]
        return not pages["silent_shards"] and pages

    def crash_writer():
        """A crash just after a save loses nothing."""
        cluster.start(3, python(beat), stdout=subprocess.PIPE).stdout.readline()
        cluster.drill("crash", 3)
        wait_for("the expulsion", lambda: is_whole(cluster, range(3)))
        lost = wait_for("every shard's report", whole_report)["lost"]
        if restart or not lost:
            cluster.drill("restart", 3)
            wait_for("the repair", lambda: status_from(cluster, 3) and is_whole(cluster, range(4)))
        return lost

    wait_for("a loss", crash_writer)


def test_a_lost_page_is_named_and_handed_back(make_cluster, tmp_path):
    cluster = make_cluster(nodes=4)
    cluster.run(0, python(f"w = attach(0o1000); w[{FINISHED}] = w[{READ}] = w[{BUSY}] = 1"))
    progress = tmp_path / "progress"
    progress.write_bytes(bytes(8))
    writer = cluster.start(
        3,
        python(f"""
import mmap, os
progress = memoryview(mmap.mmap(os.open("{progress}", os.O_RDWR), 8)).cast("Q")
w = attach()
w[{FINISHED}] = w[{READ}] + 1
assert libc.semop(libc.semget(0, 1, 0o600), (ctypes.c_short * 3)(0, 1, 0), 1) == 0
while True:
    w[{BUSY}] += 1
    progress[0] = w[{BUSY}]
"""),
    )

    def written():
        return int.from_bytes(progress.read_bytes(), "little")

    def read(word):
        return cluster.run(0, python(f"print(attach()[{word}])"), check=False)

    wait_for("the writer", lambda: written() > 1000)
    cluster.drill("cut", 3)
    wait_for("the expulsion", lambda: is_whole(cluster, [0, 1, 2]))
    lost = status_from(cluster, 0)["pages"]["lost"]
    assert [(found["first_page"], found["pages"], found["writer"]) for found in lost] == [(90, 1, "node3")]
    assert "node3" in cluster.keyspan("status", "--node", 0).stdout.lower().rpartition("lost")[2]
    assert (read(FINISHED).stdout, read(READ).stdout) == ("2\n", "1\n")
    refused = read(BUSY)
    assert refused.returncode in (-signal.SIGBUS, 128 + signal.SIGBUS) and "lost" in refused.stderr

    cluster.drill("heal")
    assert writer.wait(timeout=90) != 0
    wait_for("the page", lambda: not status_from(cluster, 0)["pages"]["lost"])
    assert int(read(BUSY).stdout) - written() in (0, 1)


def test_creations_go_on_up_to_the_limit_when_shard_0_is_lost(make_cluster):
    limit = 2500  # each shard starts with an allowance of one
    cluster = make_cluster(nodes=8, config=f"limits.msgmni = {limit}")
    find = """
key = 1
while (made := libc.msgget(key, 0o1600)) % 1024:
    assert made > 0 and libc.msgctl(made, 0, None) == 0
    key += 1
"""
    cluster.run(0, python(find))
    [in_shard_0] = ask(cluster, 0, "objects")["objects"]
    victims = [int(name.removeprefix("node")) for name in in_shard_0["chain"]]
    witness = next(node for node in range(8) if node not in victims)
    lose_together(cluster, victims)
    wait_for("the loss to be reported", lambda: (status_from(cluster, witness) or {}).get("shards", {}).get("lost"))

    fill = f"""
print(libc.msgctl({in_shard_0["id"]}, 0, None), ctypes.get_errno())
made = 0
while libc.msgget(0, 0o600) >= 0: made += 1
print(made, ctypes.get_errno())
"""
    assert list(map(int, cluster.run(witness, python(fill)).stdout.split())) == [-1, errno.EIO, limit, errno.ENOSPC]


def test_a_shard_that_loses_both_copies_never_starts_again_in_silence(make_cluster):
    cluster = make_cluster(nodes=6)
    keys = range(1, 201)
    cluster.run(0, python(f"for k in {keys}: assert libc.semctl(libc.semget(k, 1, 0o1600), 0, 16, k) == 0"))
    chains = chains_of_sets(cluster)
    victims = next(chain for chain in chains.values() if sum(node < 3 for node in chain) < 2)
    witness = next(node for node in range(6) if node not in victims)
    lose_together(cluster, victims)

    def settled():
        status = status_from(cluster, witness)
        return status["shards"]["lost"] > 0 and all(node["state"] == "up" for node in members(status).values())

    wait_for("the loss to be reported", settled)
    reopen = f"""
for k in {keys}:
    found = libc.semget(k, 1, 0o1600)
    print(libc.semctl(found, 0, 12) if found >= 0 else -ctypes.get_errno())
"""
    values = cluster.run(witness, python(reopen), stdin=subprocess.DEVNULL).stdout.split()
    assert list(map(int, values)) == [-errno.EIO if set(chains[k]) == set(victims) else k for k in keys]
    assert "listing of /proc/sysvipc is incomplete" in cluster.run(witness, ["timeout", 30, "ipcs", "-s"]).stderr

    cluster.keyspan("recover", "--node", witness, "accept-loss")
    wait_for("a whole cluster", lambda: is_whole(cluster, range(6)))
    values = cluster.run(witness, python(reopen), stdin=subprocess.DEVNULL).stdout.split()
    assert list(map(int, values)) == [0 if set(chains[k]) == set(victims) else k for k in keys]


def test_a_sigbus_waits_a_moment_for_the_line_that_explains_it(make_cluster):
    """A full pipe holds the line up as a busy machine does. Once the process has ended, it could not be told."""
    cluster = make_cluster(nodes=4)
    lose_busy_page(cluster)
    program = f"""
import fcntl, os, time
w = attach()
os.write(2, bytes(fcntl.fcntl(2, fcntl.F_GETPIPE_SZ)))
began = time.monotonic()
if os.fork() == 0:
    w[{BUSY}]
print(os.WTERMSIG(os.wait()[1]), time.monotonic() - began > 0.4, flush=True)
"""
    with cluster.start(0, python(program), stdout=subprocess.PIPE, stderr=subprocess.PIPE) as reader:
        assert reader.stdout.readline() == f"{signal.SIGBUS.value} True\n"
