"""One node's programs for `bench/failover sleepers`: processes that stand in line at one lock and at one queue.

sleepers.py BOARD NODE PROCESSES HOLD_MS

They report through the file BOARD, so all nodes must be on one machine.
"""

import ctypes
import mmap
import os
import struct
import sys
import time
from collections.abc import Callable
from pathlib import Path

KEY, CREATE, SEM_UNDO = 0x51EE9, 0o1600, 0x1000
SENDER = 0  # the node that also sends the messages, and opens the lock
libc = ctypes.CDLL(None, use_errno=True)


class Board(ctypes.Structure):
    _fields_ = (
        ("holder", ctypes.c_int),  # the node that has the lock, or had it last
        ("turns", ctypes.c_long),
        ("last_turn", ctypes.c_double),
        ("longest_turn", ctypes.c_double),
        ("latest_message", ctypes.c_double * 4096),  # for each receiver, in seconds after its sending
    )


def open_board(path: Path) -> Board:
    with path.open("a+b") as file:
        file.truncate(ctypes.sizeof(Board))
        return Board.from_buffer(mmap.mmap(file.fileno(), 0))


def must(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def repeat_in_child(step: Callable[[int], None], index: int) -> None:
    if os.fork() == 0:
        while True:
            step(index)


def main(board: Board, node: int, processes: int, hold_ms: float) -> None:
    lock, queue = must(libc.semget(KEY, 1, CREATE)), must(libc.msgget(KEY, CREATE))

    def change(by: int, flags: int = SEM_UNDO) -> None:
        must(libc.semop(lock, struct.pack("Hhh", 0, by, flags), 1))

    def take_turn(_: int) -> None:
        change(-1)
        now = time.monotonic()
        board.holder = node
        board.longest_turn = max(board.longest_turn, now - board.last_turn)
        board.last_turn = now
        board.turns += 1
        if hold_ms:
            time.sleep(hold_ms / 1000)
        change(+1)

    def receive(index: int) -> None:
        message = ctypes.create_string_buffer(16)
        must(libc.msgrcv(queue, message, 8, 0, 0))
        delay = time.monotonic() - struct.unpack("qd", message)[1]
        board.latest_message[index] = max(board.latest_message[index], delay)

    def send(_: int) -> None:
        must(libc.msgsnd(queue, struct.pack("qd", 1, time.monotonic()), 8, 0))
        time.sleep(0.002)

    for index in range(node * processes, (node + 1) * processes):
        repeat_in_child(take_turn, index)
        repeat_in_child(receive, index)
    if node == SENDER:
        repeat_in_child(send, 0)
        change(+1, 0)
    print("started", flush=True)
    os.wait()


if __name__ == "__main__":
    main(open_board(Path(sys.argv[1])), int(sys.argv[2]), int(sys.argv[3]), float(sys.argv[4]))
