"""Agents on a machine with several networks, and on networks that drop large datagrams or hold packets long."""

import json
import sys

import pytest
from localcluster import LocalCluster
from support import *
from weather import Weather

NETWORKS = """ip link set lo up
ip link add eth0 type veth peer name ib0
ip link add bare0 type veth peer name bare1
ip address add 192.0.2.7/24 dev eth0
ip address add 10.1.2.3/16 dev ib0
ip address add 10.1.9.9/16 dev ib0
ip link set eth0 up
ip link set ib0 up
exec "$@"
"""


def agent(folder, listen, council):
    keyspan("keygen", folder / "key")
    (folder / "keyspan.toml").write_text(f'listen = "{listen}"\n')
    files = ["--config", folder / "keyspan.toml", "--key", folder / "key", "--data", folder / "data", "--run-dir", folder / "run"]
    return ["unshare", "--net", "sh", "-ec", NETWORKS, "-", BIN / "keyspand", *files, "--council", council, "--first-start"]


@pytest.mark.parametrize(
    "listen, address",
    [("ib0", "10.1.2.3:7460"), ("eth0:7000", "192.0.2.7:7000"), ("10.1.8.0/21", "10.1.9.9:7460"), ("192.0.2.7/32:7000", "192.0.2.7:7000")],
)
def test_listen_takes_an_interface_or_a_subnet(folder, listen, address):
    process = subprocess.Popen(agent(folder, listen, address))
    try:
        eventually(lambda: keyspan("run", "--run-dir", folder / "run", "--", "ipcmk", "--queue", check=False).returncode == 0)
        status = json.loads(keyspan("status", "--json", "--run-dir", folder / "run").stdout)
        assert [node["address"] for node in status["nodes"]] == [address]
    finally:
        process.terminate()
        process.wait(PATIENCE)


@pytest.mark.parametrize(
    "listen, cause",
    [
        ("bare0", "the interfaces that have one are eth0, ib0, lo"),
        ("10.2.0.0/16", "no address in 10.2.0.0/16"),
        ("10.1.0.0/16", "2 addresses in"),
        ("0.0.0.0/0", "4 addresses in"),
        ("10.1.0.0/33", "bad subnet"),
        ("10.1/16", "bad subnet"),
        ("ib0:0", "bad port"),
    ],
)
def test_listen_must_name_one_address(folder, listen, cause):
    done = run_checked(agent(folder, listen, "10.1.2.3"), check=False)
    assert done.returncode == 1 and done.stderr.startswith("keyspand: listen: ") and cause in done.stderr


EXCHANGES = """
import os, sysv_ipc
queue = sysv_ipc.MessageQueue(None, sysv_ipc.IPC_CREX)
for _ in range(10_000):
    text = os.urandom(1200)
    queue.send(text)
    assert queue.receive()[0] == text
"""


def test_calls_pass_where_large_datagrams_do_not():
    """They take TLS instead, and are enough to use up one of its keys."""
    with LocalCluster(3) as cluster:
        nft = [*in_network(cluster), "nft"]
        chain = "add table ip narrow; add chain ip narrow in { type filter hook input priority 0; }"
        run_checked([*nft, f"{chain}; add rule ip narrow in ip protocol udp meta length > 1280 counter drop"])
        cluster.run(0, [sys.executable, "-c", EXCHANGES], timeout=300)
        dropped = int(run_checked([*nft, "list chain ip narrow in"]).stdout.split("packets")[1].split()[0])
        assert 0 < dropped < 500
        assert all("refused" not in (cluster.directory / f"node{node}/log").read_text() for node in range(3))


def test_a_node_behind_a_long_queue_reads_pages_and_takes_its_shards_back(folder):
    attach = "$at = shmat(shmget(1, 1 << 18, IPC_CREAT | 0600), undef, 0);"
    with configured(folder, 4, "relieve_slow_nodes = false") as cluster:
        cluster.run(0, [*PERL, attach + "memwrite($at, 'x' x (1 << 18), 0, 1 << 18)"])
        before = cluster.ask_agent(0, "status")["nodes"][3]
        with Weather(cluster, "--delay-ms", 400, source=before["address"].partition(":")[0]):
            cluster.run(3, [*PERL, attach + "memread($at, $got, 0, 1 << 18); $got eq 'x' x (1 << 18) or die"], timeout=PATIENCE)
            cluster.drill("crash", 2)
            eventually(lambda: cluster.ask_agent(0, "status")["nodes"][3]["copies"] >= 2000)
            assert cluster.ask_agent(0, "status")["nodes"][3]["incarnation"] == before["incarnation"]
