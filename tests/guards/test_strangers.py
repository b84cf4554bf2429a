"""A machine without the key, on the cluster's own network."""

import subprocess

STRANGER = """
import os, resource, socket, ssl, sys
resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
host, port = sys.argv[1].split(":")
def connect():
    return socket.create_connection((host, int(port)), 60, ("127.9.9.9", 0))
"""

PROBES = """
for junk in (b"GET / HTTP/1.0\\r\\n\\r\\n", b"\\x16\\x03\\x01\\xff\\xff" + bytes(99), os.urandom(999)):
    with connect() as peer:
        peer.sendall(junk)
        try:
            assert peer.recv(99)[:1] in (b"", b"\\x15")  # at most an alert
        except ConnectionResetError:
            pass
try:
    ssl._create_unverified_context().wrap_socket(connect())
    sys.exit("a handshake without the key succeeded")
except (ssl.SSLError, ConnectionError):
    pass
with socket.socket(type=socket.SOCK_DGRAM) as peer:
    peer.bind(("127.9.9.9", 0))
    for size in range(1400):
        peer.sendto(os.urandom(size), (host, int(port)))
    peer.settimeout(1)
    try:
        sys.exit(f"a datagram was answered: {peer.recv(99)}")
    except TimeoutError:
        pass
"""

CROWD = """
member = socket.create_connection((host, int(port)), 60, ("127.9.9.8", 0))  # a slow handshake from elsewhere
crowd = [connect() for _ in range(3000)]
try:
    crowd[1900].recv(1)
except ConnectionResetError:
    pass
member.setblocking(False)
try:
    print("dropped", member.recv(1), flush=True)
except BlockingIOError:
    print("kept", flush=True)
sys.stdin.read()
"""


def test_a_stranger_gets_nothing(site):
    before = site.log().count("\n")
    subprocess.run(site.on_network(STRANGER + PROBES), check=True, timeout=120)
    assert 1 <= site.log().count("\n") - before <= 30
    site.assert_unharmed()


def test_a_crowd_of_handshakes_displaces_only_its_own(site):
    command = site.on_network(STRANGER + CROWD)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as stranger:
        assert stranger.stdout.readline() == "kept\n"
        site.assert_unharmed()
