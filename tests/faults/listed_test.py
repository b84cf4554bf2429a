"""The machines that `council` lists fail one after another, so that other nodes take their seats."""

import pytest
from recording import ask, members, wait_for

LISTED = (0, 1, 2)


def leave_one_listed_machine(scenario):
    run = scenario(nodes=7, config="copies = 3\n")
    for node in LISTED[:2]:
        run.crash(node)
        run.await_whole()
        run.await_voters()
    return run


def await_a_lasting_freeze(run, nodes):
    def frozen():
        return all(ask(run.cluster, node, "status")["frozen"] for node in nodes)

    wait_for("the others to freeze", frozen)
    run.work(4)
    assert frozen()


@pytest.mark.parametrize("way_out", ["restart", "wipe", "force"])
def test_the_last_listed_machine_crashes(scenario, way_out):
    run = leave_one_listed_machine(scenario)
    run.crash(2)
    await_a_lasting_freeze(run, run.up)
    if way_out == "force":
        voter = next(node for node in run.up if members(ask(run.cluster, node, "status"))[node]["voter"])
        run.cluster.keyspan("recover", "--node", voter, "force-council")
    else:
        for node in LISTED:
            run.restart(node, *(["--wipe"] if way_out == "wipe" else []))
        run.rejoin(*LISTED)
    run.verdict(killed=LISTED)


def test_the_last_listed_machine_is_cut_off(scenario):
    run = leave_one_listed_machine(scenario)
    with run.fault("disturb", 2):
        run.cluster.drill("cut", 2)
    await_a_lasting_freeze(run, run.up)
    run.heal()
    run.verdict(killed=LISTED[:2])
