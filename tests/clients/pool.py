"""Python's multiprocessing. `pool.py METHOD` uses a pool, a queue and a lock on one node. `pool.py share NAME KEY`
adds to a counter in a segment under a multiprocessing lock that other nodes open by name, as a spawned child does."""

import _multiprocessing
import multiprocessing
import os
import sys
import time

import sysv_ipc


def add(total, done):
    for _ in range(200):
        with total.get_lock():
            total.value += 1
    done.put(os.getpid())


def on_one_node(method):
    context = multiprocessing.get_context(method)
    total, done = context.Value("i"), context.Queue()
    adders = [context.Process(target=add, args=(total, done)) for _ in range(3)]
    for adder in adders:
        adder.start()
    assert {done.get() for _ in adders} == {adder.pid for adder in adders}
    with context.Pool(2) as pool:
        print(total.value, sum(pool.map(abs, range(-100, 0))))


def share(name, key):
    semaphore_kind = 1
    try:
        lock = _multiprocessing.SemLock(semaphore_kind, 1, 1, name, False)
    except FileExistsError:
        lock = _multiprocessing.SemLock._rebuild(0, semaphore_kind, 1, name)
    memory = sysv_ipc.SharedMemory(int(key), 0)
    for _ in range(200):
        with lock:
            before = int.from_bytes(memory.read(8), "little")
            time.sleep(0.0001)
            memory.write((before + 1).to_bytes(8, "little"))


if __name__ == "__main__":
    share(*sys.argv[2:]) if sys.argv[1] == "share" else on_one_node(sys.argv[1])
