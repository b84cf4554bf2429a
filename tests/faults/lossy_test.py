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


RELAY = """$| = 1; @queues = map msgget($_, 0), @ARGV; $text = pack "l!", 1;
msgsnd $queues[0], $text, 0; print "ready\\n";
for ($at = 0; ; $at = $next) {
    $next = ($at + 1) % @queues;
    msgsnd $queues[$next], $text, 0 and msgrcv $queues[$at], $got, 0, 0, 0 or die;
}"""
WATCH = """import ctypes, sys
info = (ctypes.c_int * 8)()
for line in sys.stdin:
    ctypes.CDLL(None).msgctl(0, 12, info)  # MSG_INFO
    print(info[1], flush=True)"""


@pytest.mark.xfail(raises=AssertionError, reason="known issue: torn-info")
def test_msg_info_counts_the_messages_of_one_moment(make_cluster):
    """One or two messages go round queues that node 0 has no copy of. Node 0 counts them, and reaches node 2 late."""
    cluster = make_cluster(nodes=4)
    cluster.run(1, ["perl", "-e", "msgget $_, 01600 for 1..64"])
    keys = [str(found["key"]) for found in cluster.ask_agent(0, "objects")["objects"] if "node0" not in found["chain"]]
    relay = cluster.start(1, ["perl", "-e", RELAY, *keys], stdout=subprocess.PIPE)
    relay.stdout.readline()
    watch = cluster.start(0, [sys.executable, "-c", WATCH], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    for _ in range(40):
        cluster.drill("cut", 0, "--from", 2)
        print(file=watch.stdin, flush=True)
        time.sleep(0.05)
        cluster.drill("heal")
        if (messages := int(watch.stdout.readline())) not in (1, 2):
            break
    relay.terminate()
    watch.terminate()
    assert messages in (1, 2)
