"""Faults while pages are delegated, sections run at their pages and barriers have permits. See shortcuts.cpp."""

import random

from patterns_test import ROUNDS, THIN, Job, end
from random_test import SEED, put_fault
from recording import ask, wait_for
from weather import Weather

MAIL = ["write", "read"]


def counted(run, counter):
    return [ask(run.cluster, node, "activity")["counters"][counter] for node in run.up]


def await_on_every_node(run, counter, more=50):
    goals = [count + more for count in counted(run, counter)]
    wait_for(counter, lambda: all(count >= goal for count, goal in zip(counted(run, counter), goals, strict=True)))


def wrong_losses(*jobs):
    return {loss for job in jobs for loss in job.finish() if loss[1] not in ("in_use", "blank")}


def test_shortcuts_under_random_faults(scenario):
    """The recorded load has no pages here, so that the counters are these jobs' own."""
    run, draw = scenario(page_load=0), random.Random(SEED + 3)
    for number in range(ROUNDS):
        mail = Job(run, f"mail{number}", THIN, [*MAIL, "peek", "draw", "hold"])
        await_on_every_node(run, "pages_transferred")
        await_on_every_node(run, "page_sections", 10)
        tiles = Job(run, f"tiles{number}", THIN, ["meet", "bar", "tile", "list"])
        run.work(draw.uniform(0.5, 2))
        before = run.incarnations()
        put_fault(run, draw)
        expelled = before.items() - run.incarnations().items()
        run.work(0.5)
        # Two nodes that leave together take what was delegated to them.
        assert wrong_losses(mail, tiles) <= ({("mail", "released")} if len(expelled) > 1 else set())
    end(run)


def test_a_node_crashes_among_shortcuts(scenario):
    """In one job it has just released, and in the other it is at work. Its mail's reader crashes after the repair."""
    run = scenario(begin=False)
    victim = random.Random(SEED).choice(run.up)
    with Weather(run.cluster, "--delay-ms", 5):  # so only a permit makes a wait quick
        resting = Job(run, "resting", THIN, MAIL)
        await_on_every_node(run, "pages_transferred")
        busy = Job(run, "busy", THIN, [*MAIL, "draw", "hold", "meet"])
        wait_for("waits under a permit", lambda: int(busy.steer("quick-waits")) >= 10)
        await_on_every_node(run, "page_sections", 10)
        resting.steer("corner", victim)
        run.crash(victim)
        resting.steer("free")
    run.await_whole()
    run.await_voters()
    run.crash((victim + 1) % run.cluster.nodes)
    run.await_whole()
    assert not wrong_losses(resting, busy)


def test_partners_are_never_in_one_domain(scenario):
    """Nodes 4 and 0 are neighbours in the ring of mailboxes, and crash together with their rack."""
    run = scenario(begin=False, up_options=["--domains", 4, "--voters", 5])
    mail = Job(run, "mail", THIN, MAIL)
    await_on_every_node(run, "pages_transferred", 500)
    mail.steer("corner", 4)
    run.cluster.drill("cut", "0,4")
    run.crash(0)
    run.crash(4)
    run.heal()
    mail.steer("free")
    run.await_whole()
    assert not wrong_losses(mail)


def test_three_copies_rule_out_delegation(scenario):
    run = scenario(config="copies = 3\n", begin=False)
    mail = Job(run, "mail", THIN, MAIL)
    await_on_every_node(run, "pages_fetched", 500)
    assert not mail.finish()
    assert not any(counted(run, "pages_transferred"))
