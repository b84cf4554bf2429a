"""caching_client.py FOLDER FILE: mounts what one machine sees of a file on a server. Every name in FOLDER is FILE.

Like NFS for a file that is open for writing, it keeps writes until a sync or close, and never drops its cache unasked.
The server's clock is coarse. FILE.reads gets a byte for each read that reaches it, and while FILE.full exists it has no room.
"""

import ctypes
import errno
import os
import signal
import struct
import sys
import time

LOOKUP, FORGET, GETATTR, SETATTR, OPEN, READ, WRITE, STATFS, RELEASE, FSYNC = 1, 2, 3, 4, 14, 15, 16, 17, 18, 20
FLUSH, INIT, INTERRUPT, BATCH_FORGET = 25, 26, 36, 42
ROOT, FILE, KEEP_CACHE, LONG, TICK = 1, 7, 2, 3600, 10**7

signal.alarm(120)
folder, path = sys.argv[1:]
server = os.open(path, os.O_RDWR)
reads = open(f"{path}.reads", "ab", buffering=0)
unwritten = []
device = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
assert ctypes.CDLL(None).mount(b"server:/", folder.encode(), b"fuse", 0, options.encode()) == 0
print("mounted", flush=True)


def attributes(node):
    status = os.fstat(server)
    seconds, rest = divmod(status.st_ctime_ns // TICK * TICK + 1, 10**9)
    size = max([status.st_size, *(offset + len(data) for offset, data in unwritten)])
    mode = 0o40755 if node == ROOT else 0o100644
    return struct.pack("6Q10I", node, size, 0, *[seconds] * 3, *[rest] * 3, mode, 1, *[0] * 5)


def write_back():
    if unwritten and os.path.exists(f"{path}.full"):
        unwritten.clear()
        raise OSError(errno.ENOSPC, "")
    while unwritten:
        offset, data = unwritten.pop(0)
        os.pwrite(server, data, offset)
    return b""


def answer(opcode, node, body):
    if opcode == INIT:
        return struct.pack("6I", 7, 22, 1 << 17, 0, 0, 4096)
    if opcode == LOOKUP:
        return struct.pack("4Q2I", FILE, 0, LONG, LONG, 0, 0) + attributes(FILE)
    if opcode in (GETATTR, SETATTR):
        return struct.pack("Q2I", LONG, 0, 0) + attributes(node)
    if opcode == OPEN:
        return struct.pack("QII", 0, KEEP_CACHE, 0)
    if opcode == STATFS:
        return struct.pack("5Q10I", *[1] * 5, 4096, 255, *[0] * 8)
    if opcode == READ:
        write_back()
        reads.write(b".")
        offset, size = struct.unpack_from("QI", body, 8)
        return os.pread(server, size, offset)
    if opcode == WRITE:
        offset, size = struct.unpack_from("QI", body, 8)
        unwritten.append((offset, body[40 : 40 + size]))
        return struct.pack("II", size, 0)
    if opcode == FLUSH and unwritten:
        time.sleep(0.02)  # so that whatever does not wait for a close overtakes it
    if opcode in (FSYNC, FLUSH, RELEASE):
        return write_back()
    raise OSError(errno.ENOSYS, "")


while True:
    request = os.read(device, 1 << 20)
    _, opcode, unique, node = struct.unpack_from("IIQQ", request)
    if opcode in (FORGET, INTERRUPT, BATCH_FORGET):
        continue
    try:
        body, error = answer(opcode, node, request[40:]), 0
    except OSError as failure:
        body, error = b"", -failure.errno
    os.write(device, struct.pack("IiQ", 16 + len(body), error, unique) + body)
