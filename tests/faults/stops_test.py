"""Nodes are retired on purpose, under load. Not even one page may be lost."""

import os
import signal
import time

from exposure_test import COUNTER
from loss_test import python
from recording import is_whole, members, status_from, wait_for
from support import program_of, runs_no_further


def come_back(run, node):
    wait_for("the agent to end", lambda: run.pid(node, "agent") is None)
    run.restart(node)
    run.rejoin(node)
    run.await_voters()


def test_each_node_is_drained_in_turn(scenario):
    run = scenario(nodes=4)
    for node in range(4):
        run.note("disturb", node)
        run.cluster.keyspan("drain", "--node", node, "--no-wait")
        run.up.remove(node)
        wait_for("its shards to move", lambda: members(run.status())[node]["copies"] == 0)
        assert run.runs(node)
        run.stop_programs(node)
        come_back(run, node)
    assert not run.verdict(killed=[], lost_pages=0)["pages_that_gave_sigbus"]


def test_each_node_is_stopped_in_turn_as_its_unit_does(scenario):
    run = scenario(nodes=4)
    for node in range(4):
        agent = run.pid(node, "agent")
        log = run.folder / f"log{node}"
        log.write_bytes(bytes(8))
        run.cluster.start(node, [*python(COUNTER), log, node, 0])  # the load itself seldom has unsaved pages
        wait_for("the writer", lambda: any(log.read_bytes()))
        with run.fault("endanger", node):
            run.cluster.keyspan("drain", "--node", node, "--shards-only")
            os.kill(agent, signal.SIGTERM)
            run.up.remove(node)
            wait_for("its programs to end", lambda: not run.runs(node))
        come_back(run, node)
        word = run.cluster.run(run.witness(node), python(f"print(attach()[{node}])")).stdout
        assert int(word) - int.from_bytes(log.read_bytes(), "little") in (0, 1)
    assert not run.verdict(killed=range(4), lost_pages=0)["pages_that_gave_sigbus"]


def test_a_stop_lets_a_drain_finish_its_last_save(make_cluster, tmp_path):
    cluster = make_cluster(nodes=4, config="lease_ms = 20000")
    agent = cluster.status()["local"][3]["agent_pid"]
    log = tmp_path / "log"
    log.write_bytes(bytes(8))
    writer = cluster.start(3, [*python(COUNTER), log, 3, 0])
    wait_for("the writer", lambda: any(log.read_bytes()))
    cluster.keyspan("drain", "--node", 3, "--shards-only")

    cluster.drill("cut", 3)  # so that the save cannot end
    program = program_of(writer)
    writer.kill()
    wait_for("the last save", lambda: runs_no_further(program))
    os.kill(agent, signal.SIGTERM)
    time.sleep(0.5)
    cluster.drill("heal")

    wait_for("the agent to end", lambda: cluster.status()["local"][3]["agent_pid"] is None)
    wait_for("a whole cluster", lambda: is_whole(cluster, range(3)))
    assert status_from(cluster, 0)["pages"]["lost_pages"] == 0
    word = cluster.run(0, python("print(attach()[3])")).stdout
    assert int(word) - int.from_bytes(log.read_bytes(), "little") in (0, 1)
