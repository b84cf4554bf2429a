"""Threads and memory that have ended are not taken for those of a living program."""

from localcluster import BIN

THREADER = BIN.parent / "tests/clients/threader"


def test_ended_threads_use_up_no_slots(cluster):
    assert cluster.run(0, [THREADER, "requests"]).stderr == ""


def test_the_late_end_of_a_launchers_memory_is_not_taken_for_an_exec(cluster):
    assert cluster.run(0, [THREADER, "master"]).stderr == ""
