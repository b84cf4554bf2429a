"""A huge page's references cannot be counted while it is mapped, so it leaves its file before it is saved."""

import contextlib
import ctypes
import mmap
from pathlib import Path

import pytest
from localcluster import BIN, eventually
from puppet import Puppet, host_pid

NODE, PAGES = 3, 512
SIZE = PAGES * mmap.PAGESIZE
MAP_FIXED, MADV_COLLAPSE = 0x10, 25


def is_huge(address):
    fields = Path("/proc/self/smaps").read_text().split(f"\n{address:x}-")[1]
    return int(fields.split("ShmemPmdMapped:")[1].split()[0]) > 0


def collapse(puppet, room):
    """Makes a huge page of the start of the node's segment, as a setting of the whole machine would, and maps it in `room`."""
    start = ctypes.addressof(ctypes.c_char.from_buffer(room))
    offset = -start % SIZE
    files = Path(f"/proc/{host_pid(puppet.process, BIN / 'memory_puppet')}/map_files")
    with next(file for file in files.iterdir() if "SYSV" in str(file.readlink())).open("r+b") as segment:
        ctypes.CDLL(None).mmap(*map(ctypes.c_long, (start + offset, SIZE, mmap.PROT_READ, mmap.MAP_SHARED | MAP_FIXED, segment.fileno(), 0)))
    for _ in range(20):
        with contextlib.suppress(OSError):
            room.madvise(MADV_COLLAPSE, offset, SIZE)
        if is_huge(start + offset):
            return start + offset
    pytest.skip("no huge page was to be had")


def test_a_release_outwaits_a_reference_to_a_huge_page_and_then_counts_it_unmapped(waiting):
    writer, teller = Puppet(waiting, NODE), Puppet(waiting, NODE)
    assert writer.ask("fill", 0, PAGES) == PAGES
    assert teller.ask("msgsnd", 0, 1) == 0
    room = mmap.mmap(-1, 2 * SIZE)
    view = collapse(writer, room)
    assert writer.ask("lend", 5) == 1
    assert writer.ask("store", 5, 42) == 42
    teller.tell("msgsnd", 0, 1)
    eventually(lambda: "releases wait for page" in writer.errors())
    assert writer.ask("take-back", 0) == 0
    assert teller.answer() == 0
    assert not is_huge(view)
    expected = [42 if page == 5 else page for page in range(PAGES)]
    assert [writer.ask("load", page) for page in range(PAGES)] == expected
    waiting.drill("crash", NODE)
    reader = Puppet(waiting, 0)
    assert [reader.ask("load", page) for page in range(PAGES)] == expected
