"""Pages that are hot enough to be pinned. The load moves on to new ones every 2 s, so modes keep changing."""

from conftest import PAGE_SPACING
from recording import wait_for

# As in the recorder's plan.
HOT_PAGES = 4
PAGES_PER_ROUND = 7


def await_pins(run):
    """Waits until one of the pages that all share, and one of the litmus tests' pages, have been pinned."""
    seen = set()

    def both():
        pinned = [page["page"] // PAGE_SPACING for page in run.status()["pages"]["hot"] if page["pinned"]]
        seen.update(page % PAGES_PER_ROUND < HOT_PAGES for page in pinned)
        return len(seen) == 2

    wait_for("pinned pages", both, pause=0.1)


def test_each_node_in_turn_crashes_while_pages_are_pinned(scenario):
    run = scenario(nodes=5, page_load=1)
    for node in range(5):
        await_pins(run)
        run.crash(node)
        run.work()
        run.restart(node)
        run.rejoin(node)
        run.await_voters()
    run.verdict(killed=range(5))


def test_pinned_pages_cool_in_an_outage_and_heat_up_again(scenario):
    run = scenario(nodes=5, page_load=1)
    await_pins(run)
    with run.fault("disturb"):
        run.cluster.drill("blackout")
    run.work(4)
    run.heal()
    run.await_whole()
    await_pins(run)
    run.verdict(killed=[], lost_pages=0)
