"""How much a crash takes from a writer that never releases, or has only just done so."""

import os
import signal
import subprocess

import pytest
from conftest import ALL_DEFAULTS, NO_STRICT_SAVES, SAVE_MS, both_policies
from localcluster import stop
from loss_test import python
from recording import ask, is_whole, members, status_from, wait_for

PAGES = 1 << 16
MOST_AHEAD = 2048  # pages: 8 MB

# `log` survives the crash. It holds the count of finished writes, then the time of each.
WRITER = f"""
import mmap, os, time
w = libc.shmat(libc.shmget(8, {PAGES * 4096}, 0o1600), None, 0)
log = memoryview(mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)).cast("Q")
stride, pause = int(sys.argv[2]), float(sys.argv[3])
for i in range({PAGES} // stride):
    w[i * stride * 512] = i + 1
    log[i + 1] = time.monotonic_ns()
    log[0] = i + 1
    time.sleep(pause)
time.sleep(600)
"""
READER = """
w = libc.shmat(libc.shmget(8, 0, 0o600), None, 0)
print(*(w[int(page) * 512] for page in sys.stdin))
"""


def lost_pages(cluster):
    report = status_from(cluster, 0)["pages"]
    lost = {page for run in report["lost"] for page in range(run["first_page"], run["first_page"] + run["pages"])}
    assert len(lost) == report["lost_pages"], "status lists only some"
    return lost


def crash_a_writer(cluster, tmp_path, stride, pause, writes):
    """Returns the times of its writes and the lost pages, having checked that the others are right."""
    file = tmp_path / "log"
    file.write_bytes(bytes(8 * (PAGES + 1)))
    cluster.start(3, [*python(WRITER), file, stride, pause])
    wait_for("the writer", lambda: memoryview(file.read_bytes()).cast("Q")[0] >= writes)
    cluster.drill("crash", 3)
    wait_for("the expulsion", lambda: is_whole(cluster, [0, 1, 2]))
    count, *times = memoryview(file.read_bytes()).cast("Q")
    lost = lost_pages(cluster)
    kept = [i for i in range(count) if i * stride not in lost]
    values = cluster.run(0, python(READER), input="".join(f"{i * stride}\n" for i in kept)).stdout.split()
    assert list(map(int, values)) == [i + 1 for i in kept]
    return times[:count], lost


# A sweep passes the pages in its small gaps too, but not those between its rows.
@pytest.mark.parametrize(
    "stride, passed, writes", [(1, 1, 100), (1, 1, 8000), (3, 3, 100), (16, 1, 100)], ids=["short", "long", "gaps", "rows"]
)
def test_a_sweep_loses_no_more_ahead_than_it_has_passed(make_cluster, tmp_path, stride, passed, writes):
    times, lost = crash_a_writer(make_cluster(4, ""), tmp_path, stride, 0.1 / writes, writes)
    ahead = [page for page in lost if page > len(times) * stride]  # beyond the write in flight
    print(f"{len(times)} pages written, {len(lost)} lost, {len(ahead)} of them ahead")
    assert len(ahead) <= min((len(times) + 1) * passed, MOST_AHEAD)


def test_a_page_that_was_left_alone_is_not_lost(make_cluster, tmp_path):
    stride, pause = 7, 0.02
    writes = round((SAVE_MS / 1000 + 1) / pause)
    times, lost = crash_a_writer(make_cluster(4, ""), tmp_path, stride, pause, writes)
    ages_ms = [(times[-1] - at) / 1e6 for i, at in enumerate(times) if i * stride in lost]
    print(f"the oldest lost write was {max(ages_ms, default=0):.0f} ms before the last")
    assert max(ages_ms, default=0) < SAVE_MS


def test_a_lazy_page_that_was_left_alone_is_lost_and_never_stale(make_cluster, tmp_path):
    stride, pause = 7, 0.02
    times, lost = crash_a_writer(make_cluster(4, NO_STRICT_SAVES), tmp_path, stride, pause, 50)
    assert lost >= set(range(0, len(times) * stride, stride))


# Its pages keep changing, and are too few to be saved behind a sweep. So the release has them all to save, which
# takes far longer than a kill.
ANNOUNCED, PASSES = 3500, 5
ANNOUNCER = f"""
import struct, time
w = libc.shmat(libc.shmget(8, {ANNOUNCED * 4096}, 0o1600), None, 0)
queue, semaphore = libc.msgget(0, 0o600), libc.semget(0, 1, 0o600)
for value in range(1, {PASSES} + 1):
    for page in range({ANNOUNCED}):
        w[page * 512] = value
print(eval(sys.argv[1]), flush=True)
time.sleep(600)
"""
RELEASES = {
    "msgsnd": "libc.msgsnd(queue, struct.pack('q', 1), 0, 0)",
    "semop": "libc.semop(semaphore, struct.pack('3h', 0, 1, 0), 1)",
}


@pytest.mark.parametrize("call", RELEASES)
def test_a_crash_just_after_a_release_loses_nothing(make_cluster, call):
    cluster = make_cluster(4, ALL_DEFAULTS)
    agent = status_from(cluster, 0)["local"][3]["agent_pid"]
    writer = cluster.start(3, [*python(ANNOUNCER), RELEASES[call]], stdout=subprocess.PIPE)
    assert writer.stdout.readline() == "0\n"
    os.kill(agent, signal.SIGKILL)  # sooner than a drill
    cluster.drill("crash", 3)
    wait_for("the expulsion", lambda: is_whole(cluster, [0, 1, 2]))
    assert status_from(cluster, 0)["pages"]["lost_pages"] == 0
    values = cluster.run(0, python(READER), input="".join(f"{page}\n" for page in range(ANNOUNCED))).stdout.split()
    assert values == [str(PASSES)] * ANNOUNCED


# Adds to its own word of a page. `log` holds the last value that it stored.
COUNTER = """
import mmap, os, time
w, word = attach(0o1000), int(sys.argv[2])
log = memoryview(mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 8)).cast("Q")
while True:
    w[word] = log[0] + 1
    log[0] += 1
    time.sleep(float(sys.argv[3]))
"""


def crash_a_remote_user(cluster, tmp_path, victim, page):
    """Returns whether the victim only executed remotely near its end. If so, no write may be missing."""
    logs = [tmp_path / f"log{node}" for node in range(3)]
    for log in logs:
        log.write_bytes(bytes(8))
    counters = [cluster.start(node, [*python(COUNTER), logs[node], page * 512 + node, 0.001]) for node in range(3)]
    others = [node for node in range(3) if node != victim]

    def counted():
        return ask(cluster, victim, "activity")["counters"]

    def await_remote_execs(count):
        goal = counted()["page_visits"] + count
        wait_for("remote executions", lambda: counted()["page_visits"] >= goal, pause=0.005)

    await_remote_execs(100)
    misses = counted()["page_misses"]
    await_remote_execs(10)
    cluster.drill("cut", victim)  # so that its counters are final
    only_remote = counted()["page_misses"] == misses
    cluster.drill("crash", victim)
    cluster.drill("heal")
    wait_for("the expulsion", lambda: is_whole(cluster, others))
    for counter in counters:
        stop(counter)
    if only_remote:
        words = cluster.run(others[0], python(f"print(*attach()[{page * 512}:{page * 512 + 3}])")).stdout.split()
        extra = [int(word) - int.from_bytes(log.read_bytes(), "little") for word, log in zip(words, logs, strict=True)]
        assert set(extra) <= {0, 1}
    cluster.drill("restart", victim)
    wait_for("its return", lambda: is_whole(cluster, range(3)))
    wait_for("three voters", lambda: all(node["voter"] for node in members(status_from(cluster, 0)).values()))
    return only_remote


@both_policies
def test_a_pinned_page_keeps_every_write_of_a_node_that_crashes(make_cluster, tmp_path, config):
    cluster = make_cluster(3, config)
    pages = iter(range(0, 200, 10))
    for victim in range(3):
        # On a busy machine the page may have cooled just then, and a page that moves can be lost.
        assert any(crash_a_remote_user(cluster, tmp_path, victim, page) for page in pages)
