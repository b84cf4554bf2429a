"""Messages for a node whose TCP is blocked."""

import pytest
from localcluster import eventually, run_checked
from support import configured
from test_ends import NO_RELIEF, VICTIM, world  # noqa: F401 (a fixture)
from weather import inside


@pytest.fixture
def machines(tmp_path):
    """At rest, since a move of shards needs TCP, and calls wait for it."""
    with configured(tmp_path, 4, NO_RELIEF + "lease_ms = 10000\n") as cluster:

        def at_rest(node):
            status = cluster.ask_agent(node, "status")
            return all(each["copies"] > 0 for each in status["nodes"]) and not status["shards"]["repairing"]

        eventually(lambda: all(map(at_rest, range(4))))
        yield cluster


def test_a_claimed_message_arrives_though_the_path_from_its_head_is_stuck(world):
    def queue_with_chain():
        id = world.make("libc.msgget({key}, 0o1600)")
        objects = world.machines.ask_agent(VICTIM, "objects")["objects"]
        return id, max(objects, key=lambda each: each["key"])["chain"]

    small, (head, _) = queue_with_chain()
    large = next(id for id, chain in iter(queue_with_chain, None) if chain[-1] == head)
    stuck = world.spawn(VICTIM)
    stuck.begin(f"libc.msgrcv({large}, ctypes.create_string_buffer(6008), 6000, 0, 0)")
    world.victim.begin(f"msgrcv({small})")
    for sleeper in (stuck, world.victim):
        world.settle(sleeper)
    nft = inside(world.machines, "nft")
    run_checked([*nft, f"table ip wall {{ chain in {{ type filter hook input priority 0; ip daddr 127.1.0.{100 + VICTIM} meta l4proto tcp drop; }}; }}"])
    try:
        assert world.observer(f"libc.msgsnd({large}, bytes([1]) + bytes(6007), 6000, 0)") == 0
        assert world.observer(f"msgsnd({small})") == 0
        assert world.victim.result() == 4
    finally:
        run_checked([*nft, "delete table ip wall"])
    assert stuck.result() == 6000


def test_claimed_messages_arrive_though_a_large_offer_is_stuck_ahead_of_their_answers(world):
    queue, sizes = world.make("libc.msgget({key}, 0o1600)"), [64, 64, 64, 6000, 64]
    receivers = [world.spawn(VICTIM) for _ in sizes]
    for receiver in receivers:
        receiver.begin(f"libc.msgrcv({queue}, ctypes.create_string_buffer(6008), 6000, 0, 0)")
        world.settle(receiver)
    nft = inside(world.machines, "nft")
    run_checked([*nft, f"table ip wall {{ chain in {{ type filter hook input priority 0; ip daddr 127.1.0.{100 + VICTIM} meta l4proto tcp drop; }}; }}"])
    try:
        assert not any(world.observer(f"[libc.msgsnd({queue}, bytes([1]) + bytes(6007), size, 0) for size in {sizes}]"))
        assert [receiver.result() for receiver in receivers] == sizes
    finally:
        run_checked([*nft, "delete table ip wall"])
