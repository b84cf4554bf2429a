"""The heads of page shards follow their writer, and no crash during those moves loses a released page."""

import pytest
from localcluster import eventually
from puppet import Puppet
from weather import Weather

PAGES = 2048
STAMPED = range(7, PAGES, 256)  # one in each extent


class Rewriter(Puppet):
    def __init__(self, cluster, node):
        super().__init__(cluster, node)
        self._cluster = cluster
        self.stamp = 10_000 * (node + 1)

    def rewrite(self):
        self.stamp += 1
        self.ask("fill", 0, PAGES)
        for page in STAMPED:
            assert self.ask("store", page, self.stamp) == self.stamp
        assert self.ask("setval", 0, 1) == 0

    def saves_cross_once(self):
        return crossings(self._cluster, "pages_saved", self.rewrite) < 1.05


def crossings(cluster, counter, action):
    """How often each page that the counter counts during the action crosses the network."""

    def totals():
        counters = [cluster.ask_agent(node, "activity")["counters"] for node in range(cluster.nodes)]
        return [sum(each[name] for each in counters) for name in ("bytes_sent", counter)]

    before = totals()
    action()
    sent, pages = (after - earlier for earlier, after in zip(before, totals()))
    return sent / 4096 / pages


def check(reader, stamp):
    for page in range(PAGES):
        assert reader.ask("load", page) == (stamp if page in STAMPED else page)


def test_saves_come_to_cross_the_network_once_wherever_the_writer_goes(cluster):
    for node in 4, 1:
        writer = Rewriter(cluster, node)
        eventually(writer.saves_cross_once, patience=180, what="one crossing")
    check(Puppet(cluster, 0), writer.stamp)


def test_pages_do_not_cross_the_network_to_either_member_of_their_chain(cluster):
    writer = Rewriter(cluster, 4)
    writer.rewrite()
    writer.process.communicate(timeout=60)
    eventually(lambda: cluster.ask_agent(4, "activity")["gauges"]["resident_pages"] == 0)

    def read_everywhere():
        for node in range(cluster.nodes):
            check(Puppet(cluster, node), writer.stamp)

    assert crossings(cluster, "pages_fetched", read_everywhere) < 0.7  # three nodes of five have no copy


@pytest.mark.parametrize("victim", [4, 1], ids=["writer", "other"])
def test_a_crash_while_heads_move_loses_no_released_page(waiting, victim):
    writer, reader = Rewriter(waiting, 4), Puppet(waiting, 0)

    def is_moving():
        return waiting.ask_agent(0, "status")["shards"]["repairing"] > 0

    with Weather(waiting, "--delay-ms", 5):  # so that the moves last long enough to be hit
        eventually(lambda: writer.saves_cross_once() or is_moving(), patience=180, what="a move")
        waiting.drill("crash", victim)
    if victim != 4:
        writer.rewrite()
    check(reader, writer.stamp)
