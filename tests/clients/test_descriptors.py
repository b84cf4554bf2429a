"""A program's descriptors are its own: Keyspan neither writes to them unasked nor takes them."""

import pytest
from localcluster import BIN, LocalCluster, eventually

CLIENTS = BIN.parent / "tests/clients"
RECORDS = "record\n" * 100


@pytest.mark.parametrize("cause", ["shim", "agent"])
@pytest.mark.parametrize("program", ["detached", "detached-static"])
@pytest.mark.parametrize("way", ["open", "shell", "orphan", "restore", "exec"])
def test_no_message_lands_in_a_file_that_merely_has_descriptor_2(cluster, tmp_path, way, program, cause):
    data = tmp_path / "data"
    data.write_text(RECORDS)
    cluster.run(0, [CLIENTS / program, data, way, cause])
    assert data.read_text() == RECORDS


@pytest.mark.parametrize("program", ["detached", "detached-static"])
def test_nor_after_a_subreaper_has_adopted_the_orphan(cluster, tmp_path, program):
    data = tmp_path / "data"
    data.write_text(RECORDS)
    subreaper = ["perl", "-e", "syscall 157, 36, 1; exit !!system @ARGV"]  # prctl(PR_SET_CHILD_SUBREAPER)
    cluster.run(0, [*subreaper, CLIENTS / program, data, "orphan", "shim"])
    assert data.read_text() == RECORDS


def test_the_agent_logs_a_message_that_has_nowhere_to_go():
    with LocalCluster(nodes=1) as alone:
        alone.run(0, [CLIENTS / "detached", "/dev/null", "open", "shim"])
        log = alone.directory / "node0/log"
        eventually(lambda: "detached: kill(-1) is refused" in log.read_text(), what="the message")


@pytest.mark.parametrize("cause", ["shim", "agent"])
@pytest.mark.parametrize("program, way", [("detached", "dup"), ("detached", "dup2"), ("detached", "freopen"), ("detached", "spawn"), ("detached-static", "dup2"), ("detached-static", "spawn")])
def test_a_file_that_was_made_standard_error_gets_messages(cluster, tmp_path, program, way, cause):
    log = tmp_path / "log"
    log.touch()
    cluster.run(0, [CLIENTS / program, log, way, cause])
    eventually(lambda: "is refused" in log.read_text(), what="the message")


def test_so_does_the_terminal_that_forkpty_makes(cluster):
    script = f"import pty; pty.spawn(['{CLIENTS}/detached', '', 'inherit', 'shim'])"
    assert "is refused" in cluster.run(0, ["/usr/bin/python3", "-c", script], input="").stdout


@pytest.mark.parametrize("program", ["renumberer", "renumberer-static"])
def test_dup2_beside_other_threads_calls(cluster, program):
    assert cluster.run(0, [CLIENTS / program], timeout=60).stderr == ""
