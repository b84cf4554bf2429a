"""A release leaves out a neighbour's pages only if nobody can know that they were written."""

import select
import subprocess

import pytest
from localcluster import BIN
from support import count_late_hooks

TELLER = BIN / "memory_teller"
NODE, PAGES = 3, 512
WAYS = ["pipe", "segment", "inherited-page", "other-node", "shared-mapping", "blocked-write", "lent-page"]


def pages_saved(cluster):
    return cluster.ask_agent(NODE, "activity")["counters"]["pages_saved"]


def write_and_release(cluster, key, way, program=TELLER):
    """Returns how many pages the node saved."""
    assert cluster.run(0, [TELLER, key, "fill"]).returncode == 0
    before = pages_saved(cluster)
    if way == "other-node":
        cluster.start(1, [TELLER, key, "relay"])
    teller = cluster.start(NODE, [program, key, way], stdout=subprocess.PIPE)
    assert select.select([teller.stdout], [], [], 120)[0] and teller.stdout.readline() == "released\n"
    return pages_saved(cluster) - before


def test_a_crash_loses_no_page_whose_writer_told_of_it_before_a_release(waiting):
    for key, way in enumerate(WAYS, 1):
        assert write_and_release(waiting, key, way) >= PAGES, way
    waiting.drill("crash", NODE)
    for key, way in enumerate(WAYS, 1):
        assert waiting.run(0, [TELLER, key, "check"]).returncode == 0, way


def test_a_release_leaves_out_a_process_that_has_told_nobody(cluster):
    for key in range(1, 11):
        late = count_late_hooks(cluster)
        saved = write_and_release(cluster, key, "inspection")
        if saved < PAGES or count_late_hooks(cluster) == late:
            break
    assert saved < PAGES


@pytest.mark.parametrize("way", ["answered-call", "store-by-call", "store-by-file"])
def test_a_silence_ends_without_a_call_that_enters_the_kernel(cluster, way):
    assert write_and_release(cluster, 1, way) >= PAGES


def test_a_static_program_that_lent_memory_before_its_first_attach_is_never_silent(cluster):
    assert write_and_release(cluster, 2, "lent-before-attach", BIN / "memory_teller-static") >= PAGES
