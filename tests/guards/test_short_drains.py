"""A shortage that keeps an agent from serving does not keep it from leaving."""

import signal

import pytest
from support import *
from test_shortages import no_new_tasks


@pytest.mark.parametrize("first", ["shortage", "drain"])
def test_a_node_that_cannot_start_its_warden_drains(first):
    with LocalCluster(4) as cluster:
        read_line(cluster.start(3, ["sh", "-c", "echo; exec cat"], **PIPES).stdout)
        status = cluster.ask_agent(3, "status")
        if first == "drain":
            cluster.keyspan("drain", "--node", 0, "node3", "--shards-only")
            cluster.drill("cut", 3)
            eventually(lambda: cluster.ask_agent(0, "status")["nodes"][3]["state"] == "expelled")
        with no_new_tasks([status["agent_pid"]]):
            if first == "drain":
                cluster.drill("heal")
            else:
                os.kill(status["warden_pid"], signal.SIGKILL)
            eventually(lambda: "cannot serve programs yet" in log(cluster, 3))
            if first == "shortage":
                cluster.keyspan("drain", "--node", 0, "node3", timeout=PATIENCE)
            eventually(lambda: is_dead(status["agent_pid"]))
