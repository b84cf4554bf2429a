"""On a cluster, programs that overwrite saved pages wait for few of them, and get the kernel's answer."""

import pytest
from kernel_builds import WIDEST, build
from localcluster import BareKernel, LocalCluster, run_checked

STEPS = 3
PAGES = 1501 * 700 * 4 // 4096  # in each array


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(nodes=3) as made:
        yield made


def misses(cluster):
    return cluster.ask_agent(0, "activity")["counters"]["page_misses"]


@pytest.mark.parametrize("kernel,flags", [
    ("sponge.c", "-O2"), ("fd3d.f", "-O2"), ("gain.c", "-O2"), ("handled.c", "-O0"), ("copies.c", "-O2"),
    ("record.f", "-O2"), ("openmp.c", "-O3"), ("openmp3d.f", "-O2"),
    ("sponge.c", "-O3 -mtune=znver3"), ("fd3d.f", WIDEST), ("openmp3d.f", WIDEST),
    ("sponge.c", "-O2 -static"), ("fd3d.f", "-O2 -static"), ("gain.c", "-O2 -static"), ("copies.c", "-O2 -static"),
    ("record.f", "-O2 -static"), ("noted.c", "-O2 -static"),
])
def test_a_sweep_waits_for_few_of_its_pages(cluster, kernel, flags, tmp_path):
    command = [build(kernel, flags, tmp_path), STEPS, 1501, 700, 0]
    before = misses(cluster)
    checksum = cluster.run(0, command).stdout.split()[-1]
    assert misses(cluster) - before < STEPS * PAGES / 8
    with BareKernel() as bare:
        assert checksum == bare.run(0, command).stdout.split()[-1]


def test_a_bound_that_the_kernel_may_change_proves_nothing(cluster, tmp_path):
    before = misses(cluster)
    status = cluster.run(0, [build("awaited.c", "-O2", tmp_path), 1, 1501, 700, 0], check=False).returncode
    if status == 77:
        pytest.skip("this kernel has no asynchronous reads")
    assert status == 0
    assert misses(cluster) - before >= PAGES


def test_a_slow_fill_is_proven_again_when_its_unused_rights_have_gone_back(cluster, tmp_path):
    source = """#include <sys/shm.h>
    int main(void) {
      volatile char* pages = shmat(shmget(IPC_PRIVATE, 4096 * 4096, 0600), 0, 0);
      for (long page = 0; page < 4096; ++page)
        for (long lap = 0; lap < 600000; ++lap) pages[page * 4096] = 1;
    }"""
    run_checked(["gcc", "-O2", "-x", "c", "-", "-o", tmp_path / "filler"], input=source)
    before = misses(cluster)
    cluster.run(0, [tmp_path / "filler"])
    assert misses(cluster) - before < 4096 / 8


def test_a_read_proves_nothing(cluster, tmp_path):
    before = misses(cluster)
    cluster.run(0, [build("freadin.c", "-O2", tmp_path), 2, 1501, 700, 0])
    assert misses(cluster) - before >= PAGES


def test_an_unproven_page_costs_one_sleep(cluster, tmp_path):
    sleeps = int(cluster.run(0, [build("despike.c", "-O2", tmp_path), STEPS, 1501, 700, 0]).stdout.split()[-2])
    assert sleeps < 2 * STEPS * PAGES


def test_signals_during_proofs_lose_no_fault(cluster, tmp_path):
    command = [build("ticked.c", "-O2", tmp_path), 10, 1501, 100, 0]
    with BareKernel() as bare:
        assert cluster.run(0, command).stdout.split()[-1] == bare.run(0, command).stdout.split()[-1]
