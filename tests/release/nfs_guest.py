"""Runs in the emulated machine: stackers on two nodes, each of which is a client of the kernel's NFS 4 server.

It fills the server's tables itself, so it needs none of NFS's tools.
"""

import itertools
import subprocess
import sys
from pathlib import Path

from localcluster import BIN, LocalCluster, run_checked

DYNAMIC, STATIC = (BIN.parent / "tests/clients" / name for name in ["stacker", "stacker-static"])
SERVED, ROUNDS, FOR_EVER = Path("/tmp/served"), 10, 2**31 - 1
keys = itertools.count(1)


def serve():
    SERVED.mkdir()
    run_checked(["sh", "-ec", f"mount -t tmpfs none {SERVED}; mount -t nfsd none /proc/fs/nfsd"])
    tables = Path("/proc/net/rpc")
    for k in range(2):
        (tables / "auth.unix.ip/channel").write_text(f"nfsd 10.9.{k}.2 {FOR_EVER} all\n")
    (tables / "nfsd.export/channel").write_text(f"all {SERVED} {FOR_EVER} {0x2400} 0 0 0\n")  # with an fsid, and no subtree check
    (tables / "nfsd.fh/channel").write_text(f"all 1 \\x00000000 {FOR_EVER} {SERVED}\n")
    for name, value in ("versions", "-3"), ("nfsv4gracetime", "10"), ("portlist", "tcp 2049"), ("threads", "4"):
        Path("/proc/fs/nfsd", name).write_text(value + "\n")
    for k in range(2):
        script = f"""ip netns add nfs{k}; ip link add server{k} type veth peer client netns nfs{k}
            ip addr add 10.9.{k}.1/24 dev server{k}; ip link set server{k} up
            ip -n nfs{k} addr add 10.9.{k}.2/24 dev client; ip -n nfs{k} link set client up
            mkdir /tmp/client{k}
            nsenter --net=/run/netns/nfs{k} unshare --uts sh -c 'hostname client{k}
                mount -i -t nfs -o vers=4.2,addr=10.9.{k}.1,clientaddr=10.9.{k}.2 10.9.{k}.1:/ /tmp/client{k}'"""
        run_checked(["sh", "-ec", script])


def stack(cluster, program, ways, before=""):
    """A way of "idle" only keeps the file mapped and open for writing on the first machine."""
    key = next(keys)
    image = SERVED / f"image{key}"
    image.write_bytes(bytes(8))
    workers = []
    for turn, way in enumerate(ways[:2]):
        path = f"/tmp/client{turn}/{image.name}"
        script = f"{before} {program} {way} {path} {key} {turn} {ROUNDS}"
        if "idle" in ways and turn == 0:
            idler = f"import mmap; f = open('{path}', 'r+b'); m = mmap.mmap(f.fileno(), 0); print(m[0], flush=True); input()"
            script = f'coproc python3 -c "{idler}" 2>/dev/null; read -u $COPROC; {script}'
        workers.append(cluster.start(turn, ["bash", "-ec", script], stderr=subprocess.PIPE))
    assert [(worker.communicate(timeout=300)[1], worker.returncode) for worker in workers] == [("", 0)] * 2
    data = image.read_bytes()
    total = int.from_bytes(data[:8], "little") + data[8:].count(b"x")
    print(program.name, *ways, before, "kept", total, "of", 2 * ROUNDS, flush=True)
    return total


def time_reading(cluster):
    (SERVED / "model").write_bytes(bytes(64 << 20))
    for choice in ["cached", "ordered"] * 2:
        program = ["env", f"KEYSPAN_FILES={choice}", DYNAMIC, "read", "/tmp/client0/model", next(keys), 0, 20]
        print(choice, "microseconds for calls and for reading:", cluster.run(0, program).stdout, end="")


def main():
    serve()
    Path("/tmp/config.toml").write_text("lease_ms = 6000\n")
    cases = [(DYNAMIC, [way] * 2) for way in ["late", "stdio", "reopen", "append", "exit", "kill", "map", "map-closed"]]
    cases += [(DYNAMIC, [way, "late", "idle"]) for way in ["late", "reopen", "map"]]
    cases += [(STATIC, [way] * 2) for way in ["stdio", "exit", "map-closed"]]
    with LocalCluster(nodes=3, up_options=["--config", "/tmp/config.toml"]) as cluster:
        assert stack(cluster, DYNAMIC, ["late"] * 2, before="KEYSPAN_FILES=cached") < 2 * ROUNDS
        totals = {stack(cluster, program, ways) for program, ways in cases}
        time_reading(cluster)
    return totals != {2 * ROUNDS}


sys.exit(main())
