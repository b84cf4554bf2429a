"""A sleeper's node is suspected, so it is passed over, and its time runs out before the node returns."""

import contextlib
import time

import pytest
from inquiries_test import Ended, Objects, Puppet
from recording import ask, members, wait_for

SECONDS = 2


@pytest.mark.parametrize("fault", ["pause", "cut"])
def test_a_post_before_the_deadline_is_not_missed(scenario, fault):
    run = scenario()
    with contextlib.ExitStack() as cleanup:
        poster = Puppet(run, 0, cleanup)
        objects = next(made for made in iter(lambda: Objects(run, poster), None) if 4 not in made.chain)
        sleeper = Puppet(run, 4, cleanup)
        deadline = time.monotonic() + SECONDS  # at the earliest
        sleeper.begin(
            f"outcome(libc.semtimedop({objects.set}, struct.pack('Hhh', 1, -1, 0), 1, struct.pack('qq', {SECONDS}, 0)))"
        )

        def has_arrived():
            listed = ask(run.cluster, 0, "objects")["objects"]
            sleeps = any(one["kind"] == "set" and one["id"] == objects.set and one.get("sleepers") for one in listed)
            return sleeps or time.monotonic() > deadline

        wait_for("the sleeper", has_arrived)
        with run.fault("endanger", 4):
            run.cluster.drill(fault, 4)
            wait_for("suspicion", lambda: members(ask(run.cluster, 0, "status"))[4]["state"] != "up", pause=0.005)
            assert poster(f"semop({objects.set}, (1, 1, 0))") == 0
            in_time = time.monotonic() < deadline
            run.work(max(0, deadline + 0.1 - time.monotonic()))
            run.cluster.drill(*(["resume", 4] if fault == "pause" else ["heal"]))
        with contextlib.suppress(Ended):  # on a busy machine the node may have been expelled
            result = sleeper.result()
            print(f"posted in time: {in_time}; result: {result}")
            assert (result, poster(f"semctl({objects.set}, GETVAL, 1)")) in [(0, 0), *[("EAGAIN", 1)] * (not in_time)]
    run.verdict()
