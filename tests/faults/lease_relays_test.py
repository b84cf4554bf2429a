"""Faults at the members that pass on their groups' lease renewals, on 24 nodes."""

import re

import pytest
from recording import members, run_checked, wait_for
from weather import inside

# Who sends the council's datagrams to whom. Their first byte is 0.
TALLY = """table ip tally {
  set pairs { type ipv4_addr . ipv4_addr; flags dynamic; }
  chain in { type filter hook input priority 1; meta l4proto udp @th,64,8 0 add @pairs { ip saddr . ip daddr }; }
}"""


def find_lease_relay(run):
    """The largest group's lease relay and its members. Any other member hears three nodes at most."""

    def found():
        nodes = {member["address"].partition(":")[0]: node for node, member in members(run.status()).items()}
        nft = inside(run.cluster, "nft")
        run_checked([*nft, TALLY])
        run.work(1.2)
        listing = run_checked([*nft, "list table ip tally"]).stdout
        run_checked([*nft, "delete table ip tally"])
        leader = run.leader()
        pairs = {(nodes[one], nodes[other]) for one, other in re.findall(r"([\d.]{7,}) \. ([\d.]{7,})", listing)}
        groups = {node: {a for a, b in pairs if b == node and (b, a) in pairs} - {leader} for node in run.up}
        lease_relay = max(set(run.up) - {leader}, key=lambda node: len(groups[node]))
        return (lease_relay, sorted(groups[lease_relay])) if len(groups[lease_relay]) >= 4 else None

    return wait_for("a lease relay", found)


@pytest.fixture
def run(scenario):
    return scenario(nodes=24, config="copies = 3\n", sleepers=0)


def test_lease_relays_crash_stall_and_lose_their_paths(run):
    for others in (lambda: [run.leader()], lambda: group):
        lease_relay, group = find_lease_relay(run)
        with run.fault("disturb", lease_relay, *others()):
            run.cluster.drill("cut", lease_relay, "--from", ",".join(map(str, others())))
        run.work(5)  # longer than a lease
        run.heal()
        run.await_whole()

    victims = [find_lease_relay(run)[0]]
    run.crash(victims[0])
    run.await_expulsion(*victims)
    run.await_whole()
    run.await_voters()

    # This one wakes with renewals and grants in hand, some of a member that has been expelled meanwhile.
    lease_relay, group = find_lease_relay(run)
    victims += [lease_relay, group[-1]]
    with run.fault("isolate", lease_relay, group[-1]):
        run.cluster.drill("pause", lease_relay)
        run.cluster.drill("cut", group[-1], "--from", ",".join(str(node) for node in run.up if node not in victims))
    run.up = [node for node in run.up if node not in victims]
    run.await_expulsion(*victims)
    run.heal()
    run.cluster.drill("resume", lease_relay)
    run.rejoin(lease_relay, group[-1])
    run.verdict(killed=victims)


def test_a_lease_relay_and_the_leader_crash_together(run):
    victims = [find_lease_relay(run)[0], run.leader()]
    for victim in victims:
        run.crash(victim)
    run.await_expulsion(*victims)
    run.verdict(killed=victims)
