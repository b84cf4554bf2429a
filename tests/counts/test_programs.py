"""Each program keeps to its misses, trips and bytes sent for each step."""

import pytest
from measures import NODES, PROGRAM_ROWS, PROGRAMS, excess, keep_to_few_cores, read_limits
from testbed import Testbed as Clusters

LIMITS = read_limits()["programs"]
RUNS = 3


@pytest.fixture(scope="module")
def clusters():
    keep_to_few_cores()
    with Clusters(PROGRAMS) as kept:
        yield kept


def test_every_program_has_limits():
    assert LIMITS.keys() == PROGRAM_ROWS.keys()


@pytest.mark.parametrize("name", LIMITS)
def test_a_program_keeps_to_its_limits(clusters, name):
    """Races and placement add to a count now and then, but a lost gain adds to it always. So the least of three counts."""
    unmet = LIMITS[name]
    for _ in range(RUNS):
        over = excess(PROGRAM_ROWS[name](clusters.cluster(NODES)), unmet)
        unmet = {count: unmet[count] for count in over}
        if not unmet:
            return
        print(name, over)
        clusters.discard()
    pytest.fail(f"in each of {RUNS} runs: {over}")
