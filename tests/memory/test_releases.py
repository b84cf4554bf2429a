"""Each kind of release saves what any process of its node has written."""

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
