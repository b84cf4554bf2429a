"""The pager against programs that do not follow its protocol."""

import signal
import subprocess

from localcluster import eventually
from puppet import Puppet

SHM_RDONLY = 0o10000

# Runs as an ordinary user on a node, and talks to that node's pager.
BAD_REQUESTS = """
import os, random, socket, struct, sys
os.setgid(61001), os.setuid(61001)
random.seed(1)

def connect():
    peer = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    peer.connect("/run/keyspan/pager.sock")
    return peer

refusals = 0
for _ in range(500):
    verb, space = random.randrange(1, 8), random.randrange(4)
    request = struct.pack("IiiIQQQQ8x", verb, ID, 0, 0, random.getrandbits(64), random.getrandbits(64), space, 0)
    with connect() as peer:
        socket.send_fds(peer, [request[: random.choice([56, 56, 56, 7])]], [0] * random.randrange(4))
        try:
            reply, descriptors, _, _ = socket.recv_fds(peer, 256, 4)
        except ConnectionResetError:  # it hung up without taking the packet
            continue
        assert not descriptors and (not reply or struct.unpack_from("q", reply)[0] < 0)
        refusals += bool(reply)
assert refusals > 0, "no request reached a handler"

idle = [connect() for _ in range(900)]
print("holding", flush=True)
sys.stdin.read()
"""


def test_bad_requests_get_nothing_and_disturb_nobody(cluster):
    honest = Puppet(cluster, 0)
    assert honest.ask("store", 0, 5) == 5
    script = BAD_REQUESTS.replace("ID", str(honest.id))
    sender = cluster.start(0, ["/usr/bin/python3", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert sender.stdout.readline() == "holding\n"
    assert Puppet(cluster, 0).ask("load", 0) == 5
    assert Puppet(cluster, 1).ask("load", 0) == 5


def test_a_read_only_attachment_cannot_change_the_segment(cluster):
    writer, reader = Puppet(cluster, 0), Puppet(cluster, 0, SHM_RDONLY)
    assert writer.ask("store", 0, 5) == 5
    assert reader.ask("load", 0) == 5
    for page in (0, 3000):
        if reader.ask("raw-make-writable", page) == 0:
            reader.ask("store", page, 6)
            eventually(lambda: "read-only attachment" in reader.errors())
    for other in (writer, Puppet(cluster, 1)):
        assert [other.ask("load", 0), other.ask("load", 3000)] == [5, 0]


def test_a_copy_removed_behind_the_shim_does_not_read_as_zeros(cluster):
    writer, reader = Puppet(cluster, 0), Puppet(cluster, 1)
    assert writer.ask("store", 0, 5) == 5
    assert reader.ask("load", 0) == 5
    assert reader.ask("raw-remove", 0) == 0
    assert reader.ask("load", 0) == -signal.SIGBUS
    assert writer.ask("load", 0) == 5
