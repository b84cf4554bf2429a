"""Both holders of the shard at which a hot page is lodged crash. Its home still has an older copy."""

import pytest
from localcluster import stop
from loss_test import lose_together, python
from recording import ask, members, status_from, wait_for

GROUPS = 16
NEIGHBOURS = 4
APART = 1024  # pages from group to group
PAGES = [group * APART + page for group in range(GROUPS) for page in range(NEIGHBOURS)]
WRITERS = (0, 1, 2)
VICTIMS = (3, 4)
MOST_ROUNDS = 16

ATTACH = f"w = libc.shmat(libc.shmget(int(sys.argv[1]), {GROUPS * APART * 4096}, 0o1600), None, 0)\n"

# Adds to its own word of each page. `log` holds the last value that it stored there.
WRITER = f"""{ATTACH}
import mmap, os, time
log = memoryview(mmap.mmap(os.open(sys.argv[2], os.O_RDWR), 0)).cast("Q")
word, *pages = map(int, sys.argv[3:])
while True:
    for page in pages:
        w[page * 512 + word] = log[page] + 1
        log[page] += 1
        time.sleep(0.001)
"""

# Prints nothing for a page that gives SIGBUS.
READER = f"""{ATTACH}
import os
for page in {PAGES}:
    if os.fork() == 0:
        print(page, *w[page * 512 : page * 512 + 3], flush=True)
        os._exit(0)
    assert os.wait()[1] & 0x7F in (0, 7)
"""


def surviving_key(cluster):
    for key in range(1, 20):
        cluster.run(0, [*python(ATTACH), key])
    found = ask(cluster, 0, "objects")["objects"]
    return next(one["key"] for one in found if set(one["chain"]) != {f"node{node}" for node in VICTIMS})


def pages_lost_with_their_hosts(cluster, tmp_path):
    """Loses the victims under load, checks that no page is stale, and returns the lost pages whose homes live."""
    key = surviving_key(cluster)
    logs = [tmp_path / f"log{node}" for node in WRITERS]
    for log in logs:
        log.write_bytes(bytes(8 * GROUPS * APART))
    writers = [
        cluster.start(node, [*python(WRITER), key, logs[node], node, *PAGES[first : first + NEIGHBOURS]])
        for node in WRITERS
        for first in range(0, len(PAGES), NEIGHBOURS)
    ]
    wait_for("every writer", lambda: all(memoryview(log.read_bytes()).cast("Q")[p] > 100 for log in logs for p in PAGES))
    wait_for("a lodged page", lambda: any(page["lodged"] for page in status_from(cluster, 0)["pages"]["hot"]), pause=0.1)

    lose_together(cluster, VICTIMS)

    def settled():
        status = ask(cluster, 0, "status")
        return status["shards"]["lost"] > 0 and all(node["state"] == "up" for node in members(status).values())

    wait_for("the loss to be reported", settled)
    for writer in writers:
        stop(writer)
    lines = cluster.run(0, [*python(READER), key]).stdout.splitlines()
    read = {page: words for page, *words in (map(int, line.split()) for line in lines)}
    assert read
    for node in WRITERS:
        stored = memoryview(logs[node].read_bytes()).cast("Q")
        assert {words[node] - stored[page] for page, words in read.items()} <= {0, 1}
    homes_left = {page // APART for page in read}
    return [page for page in PAGES if page not in read and page // APART in homes_left]


def test_a_lodged_page_is_lost_with_its_host_and_never_stale(make_cluster, tmp_path):
    """A segment's id chooses its hosts, so the victims may hold none. Every round is checked in full."""
    for _ in range(MOST_ROUNDS):
        cluster = make_cluster(nodes=5)
        if pages_lost_with_their_hosts(cluster, tmp_path):
            return
        cluster.keyspan("down")
    pytest.fail("no lodged page was lost with its host")
