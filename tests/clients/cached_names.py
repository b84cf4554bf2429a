"""cached_names.py FOLDER: mounts a file system whose names are cached as an NFS client's are.

It has the file pass/key. SIGUSR1 replaces that folder and its file, which shows only once the root's attributes have been read.
It prints its pid when it is mounted, and after each signal.
"""

import ctypes
import os
import signal
import struct
import sys

LOOKUP, FORGET, GETATTR, INIT, INTERRUPT, BATCH_FORGET = 1, 2, 3, 26, 36, 42
ROOT, ENOSYS, HOUR = 1, 38, 3600

device = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
assert ctypes.CDLL(None).mount(b"head:/jobs", sys.argv[1].encode(), b"fuse", 0, options.encode()) == 0
on_server = cached = 2  # the folder's inode number; its file has the next


def replace(*_):
    global on_server
    on_server += 2
    print(os.getpid(), flush=True)


def attributes(node):
    mode = 0o40755 if node == ROOT or node % 2 == 0 else 0o100644
    return struct.pack("6Q10I", node, *[0] * 7, 1, mode, 1, *[0] * 5)


signal.signal(signal.SIGUSR1, replace)
print(os.getpid(), flush=True)
while True:
    _, opcode, unique, node = struct.unpack_from("IIQQ", os.read(device, 1 << 20))
    if opcode in (FORGET, INTERRUPT, BATCH_FORGET):
        continue
    if (opcode, node) == (GETATTR, ROOT):
        cached = on_server
    found = cached if node == ROOT else node + 1
    body = {
        INIT: struct.pack("6I", 7, 22, 0, 0, 0, 4096),
        LOOKUP: struct.pack("4Q2I", found, 0, 0, HOUR, 0, 0) + attributes(found),
        GETATTR: struct.pack("2Q", HOUR, 0) + attributes(node),
    }.get(opcode, b"")
    os.write(device, struct.pack("IiQ", 16 + len(body), 0 if body else -ENOSYS, unique) + body)
