"""The network loses some of its packets, or the large parcels."""

import subprocess
import sys
import time

import pytest
from recording import run_checked
from support import PairedCluster
from weather import inside

RULES = {
    "random_loss": "numgen random mod 100 < 2",
    "large_parcels": "meta l4proto udp udp length > 400 @th,64,8 2",  # the first byte marks a parcel
}


@pytest.mark.parametrize("network", RULES)
def test_calls_stay_right_on_a_lossy_network(scenario, network):
    run = scenario()
    nft = inside(run.cluster, "nft")
    with run.fault("disturb", *run.up):
        chain = f"type filter hook input priority 0; {RULES[network]} counter drop;"
        run_checked([*nft, f"table ip lossy {{ chain in {{ {chain} }}; }}"])
    run.work(6)
    # The network is never mended, so the audit crosses it too.
    run.verdict(killed=[], lost_pages=0)
    assert "packets 0 " not in run_checked([*nft, "list table ip lossy"]).stdout


MOVER = """$| = 1; ($old, $new) = @ARGV; msgctl msgget($new, 0), 0, 0 or die; print "ready\\n";
<STDIN>; defined msgget $new, 01600 and msgctl msgget($old, 0), 0, 0 or die;"""
WATCH = """import ctypes, sys
info = (ctypes.c_int * 8)()
for line in sys.stdin:
    ctypes.CDLL(None).msgctl(0, 12, info)  # MSG_INFO
    print(info[0], flush=True)"""
# Segment n has n pages. All are marked for removal, and the largest is detached first.
DETACHER = """import ctypes, sys
libc = ctypes.CDLL(None)
libc.shmat.restype = ctypes.c_void_p
ids = [libc.shmget(pages, pages * 4096, 0o1600) for pages in range(1, 401)]
places = [libc.shmat(id, None, 0) for id in ids]
for id in ids:
    libc.shmctl(id, 0, None)
print("ready", flush=True)
sys.stdin.readline()
for place in reversed(places):
    libc.shmdt(ctypes.c_void_p(place))"""
WEIGHER = """import ctypes
info = (ctypes.c_long * 6)(1)
while info[0]:
    ctypes.CDLL(None).shmctl(0, 14, info)  # SHM_INFO
    print(info[0], info[1], flush=True)"""


def test_msg_info_counts_the_queues_of_one_moment(make_cluster):
    """Node 0 counts, and reaches node 2 late. Meanwhile node 1 gains a queue, and then node 2 loses one."""
    cluster = make_cluster(nodes=4, kind=PairedCluster)
    cluster.run(1, ["perl", "-e", "msgget $_, 01600 for 1..200"])
    queues = [found for found in cluster.ask_agent(0, "objects")["objects"] if "node0" not in found["chain"]]
    keys = [next(str(found["key"]) for found in queues if found["chain"][0] == head) for head in ("node2", "node1")]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    mover = cluster.start(3, ["perl", "-e", MOVER, *keys], **pipes)
    watch = cluster.start(0, [sys.executable, "-c", WATCH], **pipes)
    mover.stdout.readline()
    print(file=watch.stdin, flush=True)
    assert int(watch.stdout.readline()) == 199
    cluster.drill("cut", 0, "--from", 2)
    print(file=watch.stdin, flush=True)
    time.sleep(0.05)
    mover.communicate("\n")
    cluster.drill("heal")
    assert mover.returncode == 0
    assert int(watch.communicate()[0]) in (199, 200)


def test_shm_info_counts_the_pages_of_one_moment_beside_last_detaches(make_cluster):
    cluster = make_cluster(nodes=4)
    chain = f"type filter hook input priority 0; {RULES['random_loss']} drop;"
    run_checked([*inside(cluster, "nft"), f"table ip lossy {{ chain in {{ {chain} }}; }}"])
    for _ in range(5):
        detacher = cluster.start(1, [sys.executable, "-c", DETACHER], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        detacher.stdout.readline()
        weigher = cluster.start(2, [sys.executable, "-c", WEIGHER], stdout=subprocess.PIPE)
        weigher.stdout.readline()
        detacher.communicate("\n")
        for line in weigher.stdout:
            segments, pages = map(int, line.split())
            assert pages == segments * (segments + 1) // 2
