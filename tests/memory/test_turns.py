"""A lock that one node keeps busy still reaches the others."""

import os
import random

import pytest
from localcluster import BIN, LocalCluster

TAKER = BIN / "memory_taker"


def take_turns(cluster, lock, nodes, patience=120):
    cluster.run(0, [TAKER, "set-up"])
    takers = [cluster.start(node, [TAKER, lock, node]) for node in nodes]
    assert [taker.wait(timeout=patience) for taker in takers] == [0] * len(takers)


def test_a_mutex_reaches_sleepers(cluster):
    take_turns(cluster, "mutex", [0, 1] * 4)


def test_a_mutex_reaches_sleepers_past_a_processs_threads(cluster):
    take_turns(cluster, "threads", [0, 1], patience=45)  # by chance alone it takes over 70 s


def test_a_semaphore_reaches_sleepers_past_a_processs_threads(cluster):
    take_turns(cluster, "semaphore", [0, 1], patience=60)


@pytest.mark.parametrize("lock, workers", [("greedy-mutex", 2), ("greedy-semaphore", 1)])
def test_a_lock_whose_unlock_does_not_fault_reaches_each_of_three_nodes(cluster, lock, workers):
    take_turns(cluster, lock, [0, 1, 2] * workers, patience=300)


def test_a_spin_lock_that_is_taken_again_at_once_reaches_spinners(cluster):
    take_turns(cluster, "spin", [0, 1])


def test_a_spin_lock_behind_a_global_pointer_passes_in_order(cluster):
    take_turns(cluster, "global", range(4))


@pytest.fixture
def cores(request):
    """Confines what the test starts to that many cores, if the parameter is a number."""
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, random.sample(list(allowed), request.param or len(allowed)))
    yield
    os.sched_setaffinity(0, allowed)


@pytest.mark.parametrize("lock, cores", [("spin", None), ("ring", None), ("spin", 1)], indirect=["cores"])
def test_a_spin_lock_reaches_spinners_though_its_page_moves(tmp_path, lock, cores):
    (tmp_path / "config.toml").write_text("[pages]\npin = false\n")
    with LocalCluster(3, ["--config", tmp_path / "config.toml"]) as cluster:
        take_turns(cluster, lock, [0, 1])


def test_a_mutex_that_a_worker_takes_again_at_once_reaches_another_node():
    with LocalCluster(3) as cluster:
        take_turns(cluster, "eager", [0, 1], patience=60)  # by chance alone it takes minutes
