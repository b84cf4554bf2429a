"""Each kind of release saves what any process of its node has written."""

import os
import re
import select
import signal
import time

import pytest
from localcluster import BIN, eventually
from puppet import Puppet, host_pid

NODE, PAGES, FEW = 3, 200, 12


def pages_saved(cluster):
    return cluster.ask_agent(NODE, "activity")["counters"]["pages_saved"]


def has_answered(puppet):
    return bool(select.select([puppet.process.stdout], [], [], 0)[0])


def is_released(puppet):
    """Whether its release returns, before the agent says that it waits for a held page."""
    eventually(lambda: has_answered(puppet) or "releases wait" in puppet.errors())
    return has_answered(puppet) and puppet.answer() == 0


def test_a_release_saves_another_processs_pages_and_a_crash_then_loses_none(waiting):
    writer, teller = Puppet(waiting, NODE), Puppet(waiting, NODE)
    releases = {call: lambda call=call: teller.ask(call, 0, 1) for call in ("msgsnd", "semop", "setval", "shmdt")}
    releases["keyspan run"] = lambda: waiting.run(NODE, ["true"]).returncode
    for number, (name, release) in enumerate(releases.items()):
        before = pages_saved(waiting)
        # Pages that keep changing are saved by nothing else. These are too few to be worth sparing.
        assert writer.ask("churn-run", number * FEW, FEW) == FEW
        assert release() == 0
        assert pages_saved(waiting) >= before + FEW, name
        writer.ask("rest", 0)
        assert release() == 0
    waiting.drill("crash", NODE)
    reader = Puppet(waiting, 0)
    pages = list(range(len(releases) * FEW))
    assert [reader.ask("load", page) for page in pages] == pages


def test_a_crash_loses_no_page_that_a_loop_with_a_flag_on_its_stack_left_alone(waiting):
    owner, writer = Puppet(waiting, 0), Puppet(waiting, NODE)
    assert owner.ask("fill", 0, PAGES) == PAGES
    assert owner.ask("msgsnd", 0, 1) == 0
    assert owner.ask("lend", 1) == owner.ask("store", 1, 1) == 1  # the loop gets no further
    assert writer.ask("cancel-a-fill", 0, PAGES) == 0
    waiting.drill("crash", NODE)
    spared = list(range(2, PAGES))
    assert [owner.ask("load", page) for page in spared] == spared


def test_a_release_outwaits_any_reference_to_a_written_page(waiting):
    writer, teller = Puppet(waiting, NODE), Puppet(waiting, NODE)
    assert writer.ask("lend", 5) == 1
    assert writer.ask("store", 5, 42) == 42
    teller.tell("msgsnd", 0, 1)
    eventually(lambda: "releases wait for page 5" in writer.errors())
    assert not has_answered(teller)
    assert writer.ask("take-back", 0) == 0
    assert teller.answer() == 0
    waiting.drill("crash", NODE)
    assert Puppet(waiting, 0).ask("load", 5) == 42


@pytest.mark.parametrize("call", ["send", "sendmmsg", "syscall", "inline", "inline-sendmsg"])
def test_a_zero_copy_send_that_nobody_reads_holds_up_no_save(waiting, call):
    writer = Puppet(waiting, NODE)
    assert writer.ask(f"{call}-unread", 0, 16) > 0
    assert writer.ask("fill", 0, 16) == 16
    writer.tell("msgsnd", 0, 1)
    assert is_released(writer)
    waiting.drill("crash", NODE)
    reader = Puppet(waiting, 0)
    assert [reader.ask("load", page) for page in range(16)] == list(range(16))


@pytest.mark.parametrize("waiting", [600_000], indirect=True)
@pytest.mark.parametrize("access", [("store", 1, 9), ("send", 1), ("write-direct", 0, 2)], ids=lambda access: access[0])
def test_an_access_that_waits_for_a_lost_page_holds_up_no_release(waiting, access):
    stuck, teller, victim = Puppet(waiting, NODE, file=BIN.parent), Puppet(waiting, NODE), Puppet(waiting, 4)
    assert victim.ask("churn", 1, 42) == 42
    waiting.drill("cut", 4)
    eventually(lambda: waiting.ask_agent(1, "pages")["lost_pages"] == 1, pause=0.2)
    assert teller.ask("churn", 0, 7) == 7
    stuck.tell(*access)
    if access[0] == "write-direct" and stuck.answer() != 0:
        pytest.skip("the build's file system has no direct I/O")
    time.sleep(0.3)
    teller.tell("msgsnd", 0, 1)
    assert is_released(teller)


def test_a_timer_does_not_keep_a_direct_write_from_starting(cluster):
    """Some written page is always held, so every save lasts for many ticks."""
    writer = Puppet(cluster, NODE, file=BIN.parent)
    holders = [Puppet(cluster, NODE) for _ in range(2)]
    for turn in range(15):
        page = 256 * (turn + 1)
        assert holders[turn % 2].ask("lend", page) == holders[turn % 2].ask("store", page, 1) == 1
        if turn == 0:
            writer.tell("write-direct-ticking", 0, 1000)
        else:
            assert holders[1 - turn % 2].ask("take-back", 0) == 0
        if select.select([writer.process.stdout], [], [], 0.5)[0]:
            break
    assert has_answered(writer)
    written = writer.answer()
    if written < 0:
        pytest.skip("the build's file system has no direct I/O")
    assert written == 4096


def test_a_store_that_was_killed_as_it_waited_puts_no_page_at_risk(waiting):
    holder, victim, _ = (Puppet(waiting, node) for node in (0, NODE, NODE))
    assert holder.ask("lend", 5) == 1
    assert holder.ask("store", 5, 42) == 42
    victim.tell("store", 5, 43)
    eventually(lambda: "another machine waits" in holder.errors())
    os.kill(host_pid(victim.process, BIN / "memory_puppet"), signal.SIGKILL)
    victim.process.wait(60)
    assert waiting.run(NODE, ["true"]).returncode == 0
    waiting.drill("crash", NODE)
    assert holder.ask("take-back", 0) == 0
    assert Puppet(waiting, 1).ask("load", 5) == 42


def test_an_exit_that_is_let_go_as_the_log_says_frees_its_pin_and_loses_nothing(waiting):
    writer = Puppet(waiting, NODE)
    assert writer.ask("lend", 5) == 1
    assert writer.ask("store", 5, 7) == writer.ask("store", 100, 7) == 7
    os.kill(host_pid(writer.process, BIN / "memory_puppet"), signal.SIGKILL)
    log = waiting.directory / f"node{NODE}/log"
    pid = eventually(lambda: re.search(r"for process (\d+).*recover let-go", log.read_text()))[1]
    eventually(lambda: waiting.keyspan("recover", "let-go", "--node", NODE, pid, check=False).returncode == 0)
    assert writer.process.wait(60) == -signal.SIGKILL
    assert f"root lets process {pid} go" in log.read_text()
    waiting.drill("crash", NODE)
    reader = Puppet(waiting, 0)
    assert [reader.ask("load", page) for page in (5, 100)] == [7, 7]
