"""Evaluates each line from a socket, which is its only tie to the test and closes when it ends or calls exec."""

import ctypes
import errno
import os  # noqa: F401 (for the lines)
import resource
import socket
import struct
import sys
import threading
import time

libc = ctypes.CDLL(None, use_errno=True)
libc.shmat.restype = ctypes.c_long

UNDO, NOWAIT = 0x1000, 0o4000
RMID, STAT, GETPID, GETVAL, GETALL, GETNCNT, GETZCNT, SETVAL = 0, 2, 11, 12, 13, 14, 15, 16
SHM_INFO = 14

ballast = []


def outcome(result):
    return errno.errorcode[ctypes.get_errno()] if result == -1 else result


def semop(id, *ops, seconds=None):
    words = b"".join(struct.pack("Hhh", *op) for op in ops)
    limit = None if seconds is None else struct.pack("qq", *divmod(int(seconds * 1e9), 10**9))
    return outcome(libc.semtimedop(id, words, len(ops), limit))


def semctl(id, command, number=0, value=0):
    return outcome(libc.semctl(id, number, command, value))


def msgsnd(id, type=1, size=4):
    return outcome(libc.msgsnd(id, struct.pack("q", type) + bytes(size), size, 0))


def msgrcv(id, flags=0, type=0):
    return outcome(libc.msgrcv(id, ctypes.create_string_buffer(8200), 8192, ctypes.c_long(type), flags))


def queued(id):
    return field(libc.msgctl, id, STAT, 80)


def shmat(id):
    return outcome(min(libc.shmat(id, None, 0), 0))


def field(control, id, command, offset):
    status = ctypes.create_string_buffer(128)
    return outcome(min(control(id, command, status), 0)) or struct.unpack_from("i", status, offset)[0]


def nattch(id):
    return field(libc.shmctl, id, STAT, 88)


def last_pid(id):
    return field(libc.shmctl, id, STAT, 84)


def segments():
    return field(libc.shmctl, 0, SHM_INFO, 0)


def watch(look, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        yield look()


def state(pid):
    with open(f"/proc/{pid}/stat") as stat:
        return stat.read().rpartition(") ")[2][0]


def leave_on(number):
    """A handler that never returns to the call, and runs at once, as Python's own do not."""
    libc.signal(number, libc._exit)


def prepare_core(megabytes):
    resource.setrlimit(resource.RLIMIT_CORE, (megabytes << 21, megabytes << 21))
    ballast.append(b"x" * (megabytes << 20))


def in_thread(call):
    thread = threading.Thread(target=call, daemon=True)
    thread.start()


link = socket.socket(socket.AF_UNIX)
link.connect(sys.argv[1])
for line in link.makefile():
    link.sendall(f"{eval(line)!r}\n".encode())
