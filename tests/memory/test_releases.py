"""Each kind of release saves what any process of its node has written."""

import select

from localcluster import eventually
from puppet import Puppet

NODE, PAGES = 3, 200


def pages_saved(cluster):
    return cluster.ask_agent(NODE, "activity")["counters"]["pages_saved"]


def test_a_release_saves_another_processs_pages_and_a_crash_then_loses_none(waiting):
    writer, teller = Puppet(waiting, NODE), Puppet(waiting, NODE)
    releases = {call: lambda call=call: teller.ask(call, 0, 1) for call in ("msgsnd", "semop", "setval", "shmdt")}
    releases["keyspan run"] = lambda: waiting.run(NODE, ["true"]).returncode
    for number, (name, release) in enumerate(releases.items()):
        before = pages_saved(waiting)
        # Pages that keep changing are saved by nothing else.
        assert writer.ask("churn-run", number * PAGES, PAGES) == PAGES
        assert release() == 0
        assert pages_saved(waiting) >= before + PAGES, name
        writer.ask("rest", 0)
        assert release() == 0
    waiting.drill("crash", NODE)
    reader = Puppet(waiting, 0)
    pages = list(range(len(releases) * PAGES))
    assert [reader.ask("load", page) for page in pages] == pages


def test_a_release_outwaits_any_reference_to_a_written_page(waiting):
    writer, teller = Puppet(waiting, NODE), Puppet(waiting, NODE)
    assert writer.ask("lend", 5) == 1
    assert writer.ask("store", 5, 42) == 42
    teller.tell("msgsnd", 0, 1)
    eventually(lambda: "releases wait for page 5" in writer.errors())
    assert not select.select([teller.process.stdout], [], [], 0)[0]
    assert writer.ask("take-back", 0) == 0
    assert teller.answer() == 0
    waiting.drill("crash", NODE)
    assert Puppet(waiting, 0).ask("load", 5) == 42


def test_a_zero_copy_send_that_nobody_reads_holds_up_no_save(waiting):
    writer = Puppet(waiting, NODE)
    assert writer.ask("send-unread", 0, 16) > 0
    assert writer.ask("fill", 0, 16) == 16
    assert writer.ask("msgsnd", 0, 1) == 0
    waiting.drill("crash", NODE)
    reader = Puppet(waiting, 0)
    assert [reader.ask("load", page) for page in range(16)] == list(range(16))
