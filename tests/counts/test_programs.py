"""Each program keeps to its misses, trips and bytes sent for each step."""

import pytest
from measures import NODES, PROGRAM_ROWS, PROGRAMS, excess, keep_to_few_cores, read_limits
from support import count_late_hooks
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


def excess_of_a_run(clusters, name, limits):
    """A run saves more if a busy kernel holds up its agents' hooks. The next finds them in place."""
    for _ in range(10):
        cluster = clusters.cluster(NODES)
        late = count_late_hooks(cluster)
        over = excess(PROGRAM_ROWS[name](cluster), limits)
        if not over or count_late_hooks(cluster) == late:
            break
        print(name, over, "with late hooks")
    return over


@pytest.mark.parametrize("name", LIMITS)
def test_a_program_keeps_to_its_limits(clusters, name):
    """Races and placement add to a count now and then, but a lost gain adds to it always. So the least of three counts."""
    unmet = LIMITS[name]
    for _ in range(RUNS):
        over = excess_of_a_run(clusters, name, unmet)
        unmet = {count: unmet[count] for count in over}
        if not unmet:
            return
        print(name, over)
        clusters.discard()
    pytest.fail(f"in each of {RUNS} runs: {over}")
