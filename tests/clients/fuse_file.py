"""fuse_file.py FOLDER SOURCE: mounts a file system in which every name is a direct_io copy of SOURCE's start.

While a file FOLDER.gate exists, it answers no read or write, and makes FOLDER.waiting when one has come. While FOLDER.full
exists, it reports a lack of room as NFS does, only when a file is synced or closed. With GATE_CLOSES set, the gate holds closes too.
"""

import ctypes
import os
import struct
import sys
import time

LOOKUP, FORGET, GETATTR, OPEN, READ, WRITE, STATFS, INIT, INTERRUPT, BATCH_FORGET = 1, 2, 3, 14, 15, 16, 17, 26, 36, 42
SETATTR, FSYNC, FLUSH, PARALLEL_WRITES = 4, 20, 25, 1 << 6
ROOT, FILE, DIRECT_IO, ASYNC_DIO, ENOSPC, ENOSYS = 1, 7, 1, 1 << 15, 28, 38

contents = open(sys.argv[2], "rb").read(4096)
device = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
assert ctypes.CDLL(None).mount(b"test", sys.argv[1].encode(), b"fuse", 0, options.encode()) == 0
print("mounted", flush=True)


def attributes(node):
    return struct.pack("6Q10I", node, len(contents), *[0] * 7, 0o40755 if node == ROOT else 0o100644, 1, *[0] * 5)


def wait_at_the_gate():
    while os.path.exists(f"{sys.argv[1]}.gate"):
        open(f"{sys.argv[1]}.waiting", "w").close()
        time.sleep(0.005)


while True:
    request = os.read(device, 1 << 20)
    _, opcode, unique, node = struct.unpack_from("IIQQ", request)
    if opcode in (FORGET, INTERRUPT, BATCH_FORGET):
        continue
    answers = {
        INIT: struct.pack("6I", 7, 22, 0, ASYNC_DIO, 0, 4096),
        LOOKUP: struct.pack("4Q2I", FILE, *[0] * 5) + attributes(FILE),
        GETATTR: bytes(16) + attributes(node),
        SETATTR: bytes(16) + attributes(node),
        OPEN: struct.pack("QII", 0, DIRECT_IO | PARALLEL_WRITES, 0),
        STATFS: bytes(80),
    }
    if opcode == FLUSH and "GATE_CLOSES" in os.environ:
        wait_at_the_gate()
    if opcode in (READ, WRITE):
        time.sleep(0.005)  # with the caller's page pinned
        wait_at_the_gate()
        offset, size = struct.unpack_from("QI", request, 48)
        answers[READ] = contents[offset : offset + size]
        answers[WRITE] = struct.pack("II", size, 0)
    error = ENOSPC if opcode in (FSYNC, FLUSH) and os.path.exists(f"{sys.argv[1]}.full") else ENOSYS
    body = answers.get(opcode, b"")
    os.write(device, struct.pack("IiQ", 16 + len(body), 0 if opcode in answers else -error, unique) + body)
