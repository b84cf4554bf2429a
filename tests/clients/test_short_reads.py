"""A read into a segment that gives less than its file had when it began."""

import select

import pytest
from localcluster import eventually
from test_ends import VICTIM, world  # noqa: F401 (a fixture)
from test_exits import healed, machines  # noqa: F401 (fixtures)

SIZE = 8 << 20


def test_pages_that_a_short_read_left_alone_outlast_its_node(world, tmp_path):
    misses = lambda: world.machines.ask_agent(VICTIM, "activity")["counters"]["page_misses"]  # noqa: E731
    id, file = world.make(f"libc.shmget({{key}}, {SIZE}, 0o1600)"), tmp_path / "model"
    file.write_bytes(bytes(SIZE))
    there, here = (puppet(f"libc.shmat({id}, None, 0)") for puppet in (world.victim, world.observer))
    world.observer(f"ctypes.memset({here}, 7, {SIZE}), semop({world.set(0)}, (0, 1, 0))")
    world.machines.drill("cut", VICTIM)
    before = misses()
    world.victim.begin(f"libc.read(os.open('{file}', os.O_RDONLY), ctypes.c_long({there}), {SIZE})")
    eventually(lambda: misses() > before)
    file.write_bytes(b"")
    world.machines.drill("heal")
    if world.victim.result() == SIZE:
        pytest.skip("the kernel had the whole file in hand")
    world.machines.drill("cut", VICTIM)
    world.observer.begin(f"ctypes.string_at({here + SIZE - 1}, 1)")
    assert select.select([world.observer.link], [], [], 2)[0] and world.observer.result() == b"\7"


def test_a_direct_read_out_of_order_at_the_end_of_a_file_asks_for_no_page(world, tmp_path):
    misses = lambda: world.machines.ask_agent(VICTIM, "activity")["counters"]["page_misses"]  # noqa: E731
    id, file = world.make(f"libc.shmget({{key}}, {SIZE}, 0o1600)"), tmp_path / "model"
    file.touch()
    there = world.victim(f"libc.shmat({id}, None, 0)")
    before = misses()
    parts = f"(ctypes.c_long * 4)({there + 4096}, 4096, {there}, 4096)"
    assert world.victim(f"libc.readv(os.open('{file}', os.O_RDONLY | os.O_DIRECT), {parts}, 2)") == 0
    assert misses() == before
