"""Open bugs in locks and handlers. Each test states what should hold, and is expected to fail."""

import select

from localcluster import LocalCluster
from stage import LONG_LEASE, PROGRAMS, heavy
from support import PIPES, comes_true, configured, read_line
from test_hidden import FOLDER
from test_known_issues import known


@known("robust-mutex-stays-held")
def test_an_unknown_build_of_glibc_with_robust_mutexes_gets_no_segment():
    """Its mutex would stay held after its owner's death, so it should be refused as a known build is."""
    with LocalCluster(1) as cluster:
        assert cluster.run(0, [FOLDER / "other-libc-O2", "thread", "robust", "attach"], check=False).returncode != 0


@known("handler-runs-inside-call", is_race=True)
def test_a_handler_that_a_raw_call_sets_during_a_first_call_runs_after_it(tmp_path):
    with configured(tmp_path, 3, LONG_LEASE) as cluster:
        runner = cluster.start(1, [PROGRAMS / "raw-handler"], **PIPES)
        read_line(runner.stdout)
        cluster.drill("pause", 1)
        print(file=runner.stdin, flush=True)
        ran_inside = comes_true(lambda: select.select([runner.stdout], [], [], 0)[0], 2)
        cluster.drill("resume", 1)
        assert not ran_inside


@heavy
@known("third-node-starves", is_race=True)
def test_every_node_gets_a_turn_at_a_busy_spin_lock():
    with LocalCluster(3) as cluster:
        takers = [cluster.start(node, [PROGRAMS / "spin-taker"], **PIPES) for node in range(3)]
        turns = [int(taker.communicate(timeout=120)[0]) for taker in takers]
    assert all(turns), turns
