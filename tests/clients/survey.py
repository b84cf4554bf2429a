"""A job in two halves. `load MB` leaves a model and a queue of shots, and `work` makes their image.

`show` prints all that a program can see of the objects. Every command takes the file for ftok first.
"""

import ctypes
import hashlib
import random
import struct
import sys

import sysv_ipc

MB = 1 << 20
libc = ctypes.CDLL(None, use_errno=True)
libc.sem_open.restype = ctypes.c_void_p
key = libc.ftok(sys.argv[1].encode(), 7)
verb = sys.argv[2]

if verb == "load":
    size = int(sys.argv[3]) * MB
    chance = random.Random(size)
    model = sysv_ipc.SharedMemory(key, sysv_ipc.IPC_CREX, 0o640, size + 100, init_character=b"\0")
    for offset in range(0, size, MB):
        model.write(chance.randbytes(MB), offset + 100)
    sparse = sysv_ipc.attach(libc.shmget(0, ctypes.c_size_t(1 << 40), 0o10600))  # SHM_NORESERVE
    sparse.write(b"far", 1 << 39)
    lock = sysv_ipc.Semaphore(key, sysv_ipc.IPC_CREX, 0o660, 1)
    shots = sysv_ipc.MessageQueue(key, sysv_ipc.IPC_CREX, 0o622)
    for _ in range(200):
        shots.send(struct.pack("qq", chance.randrange(size - MB), sparse.id), type=chance.randrange(1, 4))
    libc.sem_open(b"/keyspan-survey", 0o100, 0o600, 5)
elif verb == "work":
    model, shots, image = sysv_ipc.SharedMemory(key), sysv_ipc.MessageQueue(key), hashlib.sha256()
    while shots.current_messages:
        text, kind = shots.receive()
        offset, sparse = struct.unpack("qq", text)
        with sysv_ipc.Semaphore(key):
            image.update(bytes([kind]) + model.read(4096, offset))
    image.update(model.read() + sysv_ipc.attach(sparse).read(8192, (1 << 39) - 4096))
    value = ctypes.c_int()
    libc.sem_getvalue(ctypes.c_void_p(libc.sem_open(b"/keyspan-survey", 0)), ctypes.byref(value))
    libc.sem_unlink(b"/keyspan-survey")
    print(image.hexdigest(), value.value)
else:
    for name in ("sysvipc/shm", "sysvipc/sem", "sysvipc/msg", "sys/kernel/msgmnb"):
        with open(f"/proc/{name}") as listing:
            print(sorted(line.split()[:14] for line in listing))  # without the resident pages
