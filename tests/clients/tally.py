import os
import sys

import sysv_ipc

key, role, rounds = int(sys.argv[1]), sys.argv[2], int(sys.argv[3])
try:
    lock = sysv_ipc.Semaphore(key, sysv_ipc.IPC_CREX, initial_value=0)
    memory = sysv_ipc.SharedMemory(key, sysv_ipc.IPC_CREX, size=8, init_character=b"\0")
    lock.release()
except sysv_ipc.ExistentialError:
    lock = sysv_ipc.Semaphore(key)
lock.undo = True
with lock:
    memory = sysv_ipc.SharedMemory(key)
queue = sysv_ipc.MessageQueue(key, sysv_ipc.IPC_CREAT)

if role == "add":
    for step in range(1, rounds + 1):
        with lock:
            memory.write((int.from_bytes(memory.read(8)) + step).to_bytes(8))
    lock.acquire()  # left to SEM_UNDO
    queue.send(str(os.getpid()), type=7)
else:
    assert len({queue.receive(type=7)[0] for _ in range(3)}) == 3
    lock.acquire()
    print(int.from_bytes(memory.read(8)))
    for thing in (memory, lock, queue):
        thing.remove()
