"""A drain that is run on another node than the one it names."""

import pytest
from support import *
from test_leaving import start_drain, strand_pages_on_node_3

REASON = "pages are not being saved"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: remote-drain-waits")
def test_a_drain_from_another_node_fails_when_the_last_save_stands_still():
    with LocalCluster(5) as cluster:
        strand_pages_on_node_3(cluster)
        with start_drain(cluster, "--node", 0, "node3") as remote:
            try:
                local = cluster.keyspan("drain", "--node", 3, check=False, timeout=2 * PATIENCE)
                if REASON not in local.stderr:
                    pytest.skip("the writer stalled, and left no page unsaved")
                comes_true(remote.poll, 3)
            finally:
                remote.kill()
            assert REASON in remote.stderr.read()
