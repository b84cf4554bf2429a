"""shared_file.py FOLDER SOURCE CHANGED: mounts what looks like a client's view of a shared file system.

Every name in it is one file, with inode number 7, that last changed CHANGED nanoseconds after the epoch.
"""

import ctypes
import os
import struct
import sys

LOOKUP, FORGET, GETATTR, INIT, INTERRUPT, BATCH_FORGET = 1, 2, 3, 26, 36, 42
ROOT, FILE, ENOSYS = 1, 7, 38

folder, source, changed = sys.argv[1:]
device = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
assert ctypes.CDLL(None).mount(source.encode(), folder.encode(), b"fuse", 0, options.encode()) == 0
print("mounted", flush=True)


def attributes(node):
    mode = 0o40755 if node == ROOT else 0o100644
    return struct.pack("6Q10I", node, *[0] * 7, int(changed), mode, 1, *[0] * 5)


while True:
    _, opcode, unique, node = struct.unpack_from("IIQQ", os.read(device, 1 << 20))
    if opcode in (FORGET, INTERRUPT, BATCH_FORGET):
        continue
    body = {
        INIT: struct.pack("6I", 7, 22, 0, 0, 0, 4096),
        LOOKUP: struct.pack("4Q2I", FILE, *[0] * 5) + attributes(FILE),
        GETATTR: bytes(16) + attributes(node),
    }.get(opcode, b"")
    os.write(device, struct.pack("IiQ", 16 + len(body), 0 if body else -ENOSYS, unique) + body)
