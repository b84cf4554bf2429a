"""The network loses some of its packets, or the large parcels."""

import subprocess
import sys
import time

import pytest
from recording import run_checked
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


MOVER = """$| = 1; ($from, $to) = map msgget($_, 0), @ARGV; $text = pack "l!", 1;
msgsnd $from, $text, 0; print "ready\\n";
<STDIN>; msgsnd $to, $text, 0 and msgrcv $from, $got, 0, 0, 0 or die;"""
WATCH = """import ctypes, sys
info = (ctypes.c_int * 8)()
for line in sys.stdin:
    ctypes.CDLL(None).msgctl(0, 12, info)  # MSG_INFO
    print(info[1], flush=True)"""


@pytest.mark.xfail(raises=AssertionError, reason="known issue: torn-info")
def test_msg_info_counts_the_messages_of_one_moment(make_cluster):
    """Node 0 counts, and reaches node 2 late. Meanwhile a queue on node 1 gets a message, and then one on node 2 loses its own."""
    cluster = make_cluster(nodes=4)
    cluster.run(1, ["perl", "-e", "msgget $_, 01600 for 1..200"])
    queues = [found for found in cluster.ask_agent(0, "objects")["objects"] if "node0" not in found["chain"]]
    keys = [next(str(found["key"]) for found in queues if found["chain"][0] == head) for head in ("node2", "node1")]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    mover = cluster.start(3, ["perl", "-e", MOVER, *keys], **pipes)
    watch = cluster.start(0, [sys.executable, "-c", WATCH], **pipes)
    print(file=watch.stdin, flush=True)
    mover.stdout.readline()
    watch.stdout.readline()
    cluster.drill("cut", 0, "--from", 2)
    print(file=watch.stdin, flush=True)
    time.sleep(0.05)
    mover.communicate("\n")
    cluster.drill("heal")
    assert int(watch.communicate()[0]) in (1, 2)
