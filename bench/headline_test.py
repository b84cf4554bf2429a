"""The tables' own workings, at tiny sizes. No time is asserted."""

import re

import pytest
from localcluster import BIN, ROOT, run_checked

RATIO = r"\d[\d.]*"


def headline(*words):
    report = run_checked([ROOT / "bench/headline", "--compact", "--binaries", BIN, *words], timeout=800).stdout
    return {line.split()[0]: line.split()[1:] for line in report.splitlines()}


def test_each_kind_of_row_gets_its_figures():
    rows = headline("--quick", "--minutes=60", "jobs", "ring", "handoff", "semop-floor", "requests-16x2")
    for name, cells in {"imaging": 4, "suite": 5, "ring": 4}.items():
        assert all(re.fullmatch(RATIO, cell) for cell in rows[name][:cells]), rows
    assert all(re.fullmatch(rf"\d+/\d+={RATIO}", cell) for cell in [*rows["handoff"], rows["semop-floor"][0]]), rows
    assert re.fullmatch(rf"{RATIO}@{RATIO}!?/{RATIO}@{RATIO}!?", rows["requests-16x2"][0]), rows


def test_scaling_has_a_figure_for_each_number_of_nodes():
    shape = ["--rows=ring", "--ranks=6", "--repeats=1", "--size=0.003", "--length=0.02", "--nodes", 2, 3]
    report = run_checked([ROOT / "bench/scaling", "measure", "--binaries", BIN, *shape], timeout=800).stdout
    assert re.fullmatch(rf"6 ranks .*\nnodes 2 3\nring {RATIO} {RATIO}\n", report), report


def test_a_run_that_cannot_end_in_time_is_shown_as_cut_off():
    """Each of its steps waits for packets that are 20 ms late."""
    shape = ["--nodes=3", "--ranks-per-node=1", "--size=0.001", "--length=2", "--delay-ms=20"]
    rows = headline("ring", "--columns=delay", "--minutes=0.25", *shape)
    assert re.fullmatch(f">{RATIO}|cut", rows["ring"][1]), rows


@pytest.mark.parametrize("job", ["imaging", "suite"])
def test_a_breakdown_has_every_phase_and_the_faults(job):
    sizes = ["--nodes=3", "--workers=3", "--model-mb=2", "--length=0.2", "--binaries", BIN]
    report = run_checked([ROOT / "bench/breakdown", job, *sizes], timeout=800).stdout
    assert report.splitlines()[0].endswith("the kernel's image")
    assert {"load", "clear1", "migrate1", "update2", "migrate2", "check2"} <= set(re.findall(r"^(\w+):", report, re.M))
    assert re.search(rf"faults {RATIO}/{RATIO}/[1-9]", report) and "migrate2, last 1: " in report
