"""A drain that is run on another node than the one it names."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support import *
from test_leaving import members, start_drain, strand_pages_on_node_3

REASON = "pages are not being saved"


def errors_of(drain):
    try:
        errors = drain.communicate(timeout=2 * PATIENCE)[1]
    finally:
        drain.kill()
    assert drain.returncode == 1
    return errors


def test_a_drain_from_another_node_waits_without_limit_only_for_programs():
    """Each part takes longer than the 30 s of patience, so they run side by side."""

    def last_save():
        with LocalCluster(5) as cluster:
            strand_pages_on_node_3(cluster)
            with start_drain(cluster, "--node", 0, "node3") as remote:
                local = cluster.keyspan("drain", "--node", 3, check=False, timeout=2 * PATIENCE)
                if REASON not in local.stderr:
                    remote.kill()
                    pytest.skip("the writer stalled, and left no page unsaved")
                assert REASON in errors_of(remote)

    def last_listed_machine():
        with LocalCluster(5) as cluster:
            for node in (1, 2):
                cluster.keyspan("drain", "--node", node, timeout=2 * PATIENCE)
            assert cluster.keyspan("drain", "--node", 3, "node0", timeout=2 * PATIENCE).stdout == "node0 has drained\n"
            cluster.run(3, ["ipcmk", "-Q"], timeout=PATIENCE)

    def silent_council():
        with LocalCluster(5) as cluster:
            job = cluster.start(3, ["sh", "-c", "echo; exec cat"], **PIPES)
            read_line(job.stdout)
            drain = start_drain(cluster, "--node", 4, "node3")
            eventually(lambda: members(cluster)[3]["state"] == "draining")
            eventually(lambda: not any(each["copies"] for each in cluster.ask_agent(4, "status")["nodes"] if each["name"] == "node3"))
            for voter in range(3):
                cluster.drill("pause", voter)
            job.kill()
            assert "council cannot do without it" in errors_of(drain)

    def program():
        with LocalCluster(4) as cluster:
            job = cluster.start(3, ["sh", "-c", "echo; exec cat"], **PIPES)
            read_line(job.stdout)
            drain = start_drain(cluster, "--node", 0, "node3")
            eventually(lambda: members(cluster)[3]["copies"] == 0)
            assert not comes_true(lambda: drain.poll() is not None, 33)
            job.communicate(timeout=PATIENCE)
            assert drain.communicate(timeout=PATIENCE)[0] == "node3 has drained\n"

    with ThreadPoolExecutor() as pool:
        for part in [pool.submit(each) for each in (program, last_listed_machine, silent_council, last_save)]:
            part.result()
