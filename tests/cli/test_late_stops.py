"""Machines that stop after the council has."""

import signal

import pytest
from support import *
from test_leaving import agent_pid
from test_membership import KEYS, SEND, stop_as_the_unit_does


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: late-stops-lose-shards")
def test_they_lose_nothing_while_others_stay():
    with LocalCluster(7) as cluster:
        cluster.run(6, [*PERL, SEND])
        for node in (0, 1):
            stop_as_the_unit_does(cluster, [node])
        last = agent_pid(cluster, 2)
        cluster.keyspan("drain", "--node", 2, "--no-wait")
        eventually(lambda: not any(each["copies"] for each in cluster.ask_agent(6, "status")["nodes"] if each["name"] == "node2"))
        with contextlib.suppress(ProcessLookupError):
            os.kill(last, signal.SIGTERM)
        eventually(lambda: is_dead(last))
        stop_as_the_unit_does(cluster, [3, 4])
        for node in range(5):
            cluster.drill("restart", node)
        eventually(lambda: cluster.run(0, ["true"], check=False).returncode == 0)
        find = f"defined msgget($_, 0) or die qq($_: $!) for 1..{KEYS}"
        assert cluster.run(0, [*PERL, find], check=False, timeout=PATIENCE).stderr == ""
