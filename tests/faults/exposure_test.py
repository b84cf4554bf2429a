"""How much a crash takes from a writer."""

import subprocess

import pytest
from conftest import SAVE_MS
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
    times, lost = crash_a_writer(make_cluster(nodes=4), tmp_path, stride, 0.1 / writes, writes)
    ahead = [page for page in lost if page > len(times) * stride]  # beyond the write in flight
    print(f"{len(times)} pages written, {len(lost)} lost, {len(ahead)} of them ahead")
    assert len(ahead) <= min((len(times) + 1) * passed, MOST_AHEAD)


def test_a_page_that_was_left_alone_is_not_lost(make_cluster, tmp_path):
    stride, pause = 7, 0.02
    writes = round((SAVE_MS / 1000 + 1) / pause)
    times, lost = crash_a_writer(make_cluster(nodes=4), tmp_path, stride, pause, writes)
    ages_ms = [(times[-1] - at) / 1e6 for i, at in enumerate(times) if i * stride in lost]
    print(f"the oldest lost write was {max(ages_ms, default=0):.0f} ms before the last")
    assert max(ages_ms, default=0) < SAVE_MS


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


def test_a_pinned_page_keeps_every_write_of_a_node_that_crashes(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3)
    pages = iter(range(0, 200, 10))
    for victim in range(3):
        # On a busy machine the page may have cooled just then, and a page that moves can be lost.
        assert any(crash_a_remote_user(cluster, tmp_path, victim, page) for page in pages)


# Clears the segment, releases, writes a result over it, releases and waits.
RESULT = """
import signal, struct
w, queue = attach(0o1000), libc.msgget(7, 0o1600)
for content in struct.pack("f", float(sys.argv[1])) * (1 << 18), struct.pack("131072Q", *range(1 << 17)):
    ctypes.memmove(w, content, 1 << 20)
    assert libc.msgsnd(queue, struct.pack("Q", 1), 0, 0) == 0
print(flush=True)
signal.pause()
"""


@pytest.mark.parametrize("background", [0, 1500.5])
def test_a_large_result_over_a_cleared_array_is_safe_at_its_release(make_cluster, background):
    cluster = make_cluster(nodes=4)
    assert cluster.start(3, [*python(RESULT), background], stdout=subprocess.PIPE).stdout.readline()
    cluster.drill("crash", 3)
    cluster.run(0, python("assert attach()[:1 << 17] == list(range(1 << 17))"))


# A writer and a reader take turns at 64 rows. After 20 rounds the writer leaves out all but two pages of each,
# and 12 rounds later it stops half way.
TILE = """
import signal, struct
w, turns = libc.shmat(libc.shmget(8, 64 * 32 * 4096, 0o1600), None, 0), libc.semget(7, 2, 0o1600)
def change(number, by): assert libc.semop(turns, struct.pack("Hhh", number, by, 0), 1) == 0
def words(rows, width): return [(32 * row + page) * 512 for row in range(rows) for page in range(width)]
while sys.argv[1] == "read":
    change(0, -1)
    sum(w[word] for word in words(64, 6))
    change(1, 1)
for number, width in enumerate([6] * 20 + [2] * 12):
    for word in words(64, width): w[word] = number + 1
    change(0, 1)
    change(1, -1)
for word in words(32, 2): w[word] = 0
print(flush=True)
signal.pause()
"""


def test_a_tile_loses_no_page_that_it_gave_up_more_than_eight_rounds_ago(make_cluster):
    cluster = make_cluster(nodes=4)
    cluster.start(1, [*python(TILE), "read"])
    assert cluster.start(3, [*python(TILE), "write"], stdout=subprocess.PIPE).stdout.readline()
    cluster.drill("crash", 3)
    wait_for("the expulsion", lambda: is_whole(cluster, [0, 1, 2]))
    assert not [page for page in lost_pages(cluster) if page % 32 >= 2]
