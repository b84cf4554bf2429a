"""Waiting for lost pages, clearing them, and dumping a segment."""

import os
import re
import signal
import struct
import time

import pytest
from localcluster import BIN, eventually, run_checked
from puppet import Puppet

BUS = -signal.SIGBUS
NOBODY = 65534
PAGE = 4096
patiently = pytest.mark.parametrize("waiting", [600_000], indirect=True)


def lose_page_1(cluster, fault):
    writer, reader = Puppet(cluster, 4), Puppet(cluster, 0)
    assert reader.ask("store", 2, 5) == 5
    assert writer.ask("churn", 1, 42) == 42
    cluster.drill(fault, 4)
    reader.tell("load", 1)
    eventually(lambda: cluster.ask_agent(1, "pages")["lost_pages"] == 1, pause=0.2)
    return reader


def as_nobody(cluster, *words):
    """Enters as root, since the build's keyspan-enter is not setuid, and then does what the command does there."""
    drop = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]
    return cluster.run(1, [*drop, *words], check=False)


def named_pages(text):
    assert "may not match the rest" in text
    return [page for first, last in re.findall(r"pages (\d+) to (\d+)", text) for page in range(int(first), int(last) + 1)]


def test_an_access_waits_out_a_cut(cluster):
    reader = lose_page_1(cluster, "cut")
    cluster.drill("heal")
    assert reader.answer() == 42


@pytest.mark.parametrize("waiting", [2000], indirect=True)
def test_the_wait_is_bounded(waiting):
    began = time.monotonic()
    assert lose_page_1(waiting, "cut").answer() == BUS
    assert time.monotonic() - began > 2


@patiently
def test_a_loss_is_reported_before_any_access(waiting):
    assert Puppet(waiting, 0).ask("store", 2, 5) == 5
    writer = Puppet(waiting, 4)
    assert writer.ask("churn", 1, 42) == 42
    waiting.drill("cut", 4)
    gauge = lambda: sum(waiting.ask_agent(node, "activity")["gauges"]["pages_lost"] for node in range(4))
    logs = lambda: "".join((waiting.directory / f"node{node}/log").read_text() for node in range(4))
    eventually(lambda: gauge() == 1 and "1 page(s) of shared memory are lost, which node4 had" in logs(), pause=0.2)
    waiting.drill("heal")
    eventually(lambda: gauge() == 0, patience=120, pause=0.2)


@patiently
def test_a_job_can_shorten_its_own_wait(waiting):
    hasty = Puppet(waiting.with_run_options("--lost-wait-ms", 100), 0)
    patient = lose_page_1(waiting, "cut")
    assert hasty.ask("load", 1) == BUS
    waiting.drill("heal")
    assert patient.answer() == 42

    attach = ["perl", "-MIPC::SysV=shmat", "-e", f"shmat({patient.id}, undef, 0)"]
    refused = waiting.run(0, ["env", "KEYSPAN_LOST_WAIT_MS=soon", *attach], check=False)
    assert refused.returncode != 0 and "KEYSPAN_LOST_WAIT_MS must be a number" in refused.stderr


@pytest.mark.parametrize("how", ["restart", "forget"])
@patiently
def test_the_wait_ends_once_the_holders_memory_is_known_to_be_gone(waiting, how):
    name = waiting.ask_agent(4, "status")["name"]
    reader = lose_page_1(waiting, "crash")
    waiting.drill("restart", 4) if how == "restart" else waiting.keyspan("recover", "forget", name)
    assert reader.answer() == BUS


@patiently
def test_cleared_pages_are_zeros_even_after_their_holder_returns(waiting):
    reader = lose_page_1(waiting, "cut")
    waiting.keyspan("recover", "--node", 1, "clear-pages", reader.id)
    assert reader.answer() == 0
    waiting.drill("heal")
    eventually(lambda: waiting.ask_agent(4, "status")["serving"] and not waiting.ask_agent(4, "status")["frozen"])
    returned = eventually(lambda: waiting.run(4, ["true"], check=False).returncode == 0 and Puppet(waiting, 4))
    assert [returned.ask("load", page) for page in (1, 2)] == [0, 5]


@patiently
def test_clearing_and_dumping_need_the_callers_own_permission(waiting):
    reader = lose_page_1(waiting, "crash")
    private = waiting.run(0, ["ipcmk", "-M", 100, "-p", "600"]).stdout.split()[-1]
    for words in ["recover", "clear-pages", "--on-node", private], ["recover", "restore-pages", "--on-node", private], ["dump", "--on-node", private, "-"]:
        refused = as_nobody(waiting, BIN / "keyspan", *words)
        assert refused.returncode == 1 and "Permission denied" in refused.stderr and not refused.stdout
    assert as_nobody(waiting, BIN / "keyspan", "recover", "clear-pages", "--on-node", reader.id).returncode == 0
    assert reader.answer() == 0


def test_a_dump_has_every_page_that_is_not_lost_and_replaces_no_file(waiting, tmp_path):
    def dump(shmid, name):
        return waiting.keyspan("dump", "--node", 2, shmid, tmp_path / name, check=False)

    reader = lose_page_1(waiting, "crash")
    expected = (bytes(2 * PAGE) + struct.pack("i", 5)).ljust(4096 * PAGE, b"\0")
    partial = dump(reader.id, "partial")
    assert partial.returncode == 1 and "1 lost pages" in partial.stderr
    assert (tmp_path / "partial").read_bytes() == expected
    words = [BIN / "keyspan", "dump", "--dir", waiting.directory, "--node", 2, reader.id, "-"]
    unread = run_checked(["sh", "-c", '"$@" >/dev/null', "sh", *words], check=False)
    assert unread.returncode == 1 and "1 lost pages" in unread.stderr

    assert named_pages(waiting.keyspan("recover", "clear-pages", reader.id).stdout) == [1]
    assert dump(reader.id, "whole").returncode == 0
    assert "File exists" in dump(reader.id, "whole").stderr
    assert (tmp_path / "whole").read_bytes() == expected
    assert "no segment has the id" in dump(reader.id + 1, "none").stderr
    assert not (tmp_path / "none").exists()


def test_saved_copies_of_lost_pages_are_served_only_when_asked_for(waiting, tmp_path):
    owner, writer = Puppet(waiting, 0), Puppet(waiting, 4)
    assert owner.ask("fill", 0, 300) == 300
    assert owner.ask("msgsnd", 0, 1) == 0
    waiting.keyspan("dump", "--node", 2, owner.id, tmp_path / "released")
    assert writer.ask("churn-run", 250, 10) == 10
    waiting.drill("crash", 4)

    dumped = waiting.keyspan("dump", "--node", 2, "--saved", owner.id, tmp_path / "saved")
    lost = named_pages(dumped.stderr)
    assert lost and set(lost) <= set(range(250, 260))
    released, saved = ((tmp_path / name).read_bytes() for name in ("released", "saved"))
    assert memoryview(saved).cast("i")[:: PAGE // 4] == memoryview(released).cast("i")[:: PAGE // 4]
    assert Puppet(waiting, 2).ask("load", lost[0]) == BUS

    assert named_pages(waiting.keyspan("recover", "--node", 2, "restore-pages", "--inexact", owner.id).stdout) == lost
    assert [owner.ask("load", page) for page in lost] == lost
    waiting.keyspan("dump", "--node", 1, owner.id, tmp_path / "restored")
    assert (tmp_path / "restored").read_bytes() == saved


@patiently
def test_a_restore_that_a_kill_could_have_left_needs_no_flag(waiting):
    reader = lose_page_1(waiting, "crash")
    restored = waiting.keyspan("recover", "--node", 2, "restore-pages", reader.id).stdout
    assert "pages 1 to 1" in restored and "what a kill" in restored
    assert reader.answer() in (0, 42)


def test_a_restore_is_refused_if_a_later_store_has_survived(waiting):
    writer, reader = Puppet(waiting, 4), Puppet(waiting, 0)
    assert writer.ask("churn", 1, 42) == 42
    assert writer.ask("lend", 1) == 1  # so it stays unsaved, however slow the churn
    assert writer.ask("store", 3000, 7) == 7
    assert reader.ask("load", 3000) == 7
    waiting.drill("crash", 4)
    eventually(lambda: waiting.ask_agent(1, "pages")["lost_pages"] == 1, pause=0.2)

    refused = waiting.keyspan("recover", "--node", 1, "restore-pages", reader.id, check=False)
    assert refused.returncode == 1 and "later stores" in refused.stderr and "--inexact" in refused.stderr
    assert waiting.ask_agent(1, "pages")["lost_pages"] == 1
    assert named_pages(waiting.keyspan("recover", "--node", 1, "restore-pages", "--inexact", reader.id).stdout) == [1]
    assert reader.ask("load", 1) in (0, 42)


def test_a_crash_at_the_end_of_a_sweep_spares_the_neighbours_slab(waiting):
    sweeper, neighbour = Puppet(waiting, 4), Puppet(waiting, 0)
    assert neighbour.ask("fill", 600, 600) == 600
    eventually(lambda: waiting.ask_agent(1, "pages")["saved_pages"] == 600, pause=0.1)
    agent = waiting.ask_agent(4, "status")["agent_pid"]
    assert sweeper.ask("churn-run", 0, 600) == 600
    os.kill(agent, signal.SIGKILL)  # sooner than a drill, and so before unused guesses go back
    assert neighbour.ask("load", 599) == BUS
    assert [page for page in range(600, 1200) if neighbour.ask("load", page) != page] == []
