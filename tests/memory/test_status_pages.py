"""A burst of stores to a hot page takes one visit, and the page stays at its shard, unless that would reorder stores."""

import subprocess
from pathlib import Path

import pytest
from localcluster import BIN, LocalCluster, eventually, run_checked

HERE = Path(__file__).parent
ROUNDS = 120
NO_EVEX = "glibc.cpu.hwcaps=-AVX512F,-AVX512VL,-AVX512BW"
PROCESSORS = {"best": "", "avx2": NO_EVEX, "sse2": f"{NO_EVEX},-AVX2,-AVX,-AVX_Fast_Unaligned_Load,-SSSE3,-SSE4_1,-SSE4_2"}
KEYS = iter(range(1, 1000))


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    folder = tmp_path_factory.mktemp("posters")
    (folder / "c").symlink_to(BIN / "memory_poster")
    run_checked(["gfortran", "-O2", "-o", folder / "fortran", HERE / "poster.f90"])
    with LocalCluster(3) as cluster:
        yield cluster, folder


def post_until(site, program, way, is_cheap, tunables=""):
    """The poster checks every round. A busy machine can let the page cool, so one cheap batch of them will do."""
    cluster, folder = site
    key = next(KEYS)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    heaters = [cluster.start(node, [folder / "c", key, "heat"], **pipes) for node in (0, 1)]
    poster = cluster.start(2, ["env", f"GLIBC_TUNABLES={tunables}", folder / program, key, way], **pipes)

    def has_a_cheap_batch():
        before = cluster.ask_agent(2, "activity")["counters"]
        print(file=poster.stdin, flush=True)
        assert poster.stdout.readline() == "posted\n"
        after = cluster.ask_agent(2, "activity")["counters"]
        visits, misses = ((after[name] - before[name]) / ROUNDS for name in ("page_visits", "page_misses"))
        print(f"{visits:.2f} visits and {misses:.2f} misses for each post")
        return is_cheap(visits, misses)

    try:
        eventually(has_a_cheap_batch)
    finally:
        for one in (poster, *heaters):
            one.stdin.close()
    assert [one.wait(timeout=60) for one in (poster, *heaters)] == [0, 0, 0]


def takes_one_visit(visits, misses):
    """The poster's own checks take the rest."""
    return 0.8 < visits < 1.5 and misses < 0.2


@pytest.mark.parametrize("processor", PROCESSORS)
@pytest.mark.parametrize("way", "snprintf sprintf strcpy strncpy memcpy memset short-memset".split())
def test_a_routine_of_libc_takes_one_visit(site, way, processor):
    post_until(site, "c", way, takes_one_visit, PROCESSORS[processor])


def test_a_fortran_assignment_takes_one_visit(site):
    post_until(site, "fortran", "assign", takes_one_visit)


@pytest.mark.parametrize("way", ["write", "write-real"])
def test_an_internal_write_is_not_sent_ahead_of_its_stores_to_the_heap(site, way):
    post_until(site, "fortran", way, lambda visits, misses: visits + misses > 2.5)


@pytest.mark.parametrize("way", ["tally", "signals", "fault"])
def test_stores_with_calls_between_them_take_one_visit(site, way):
    post_until(site, "c", way, takes_one_visit)


def test_loads_with_a_call_between_them_take_one_visit(site):
    """A later store takes the other."""
    post_until(site, "c", "consult", lambda visits, misses: 1.6 < visits < 2.5 and misses < 0.2)


def test_a_flag_is_not_sent_ahead_of_the_private_buffer_that_it_announces(site):
    post_until(site, "c", "publish", lambda visits, misses: visits > 1.5)


def test_no_visit_overwrites_what_a_sibling_stored(site):
    post_until(site, "c", "threads", lambda visits, misses: visits > 1.5)
