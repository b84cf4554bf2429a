"""The network loses some of its packets, the large parcels, or one node's TCP."""

import pytest
from recording import members, run_checked, wait_for
from weather import inside

RULES = {
    "random_loss": "numgen random mod 100 < 2",
    "large_parcels": "meta l4proto udp udp length > 400 @th,64,8 2",  # the first byte marks a parcel
}


@pytest.mark.parametrize("network", RULES)
def test_calls_stay_right_on_a_lossy_network(scenario, network):
    run = scenario()
    nft = inside(run.cluster, "nft")
    with run.fault("disturb", *run.up):
        chain = f"type filter hook input priority 0; {RULES[network]} counter drop;"
        run_checked([*nft, f"table ip lossy {{ chain in {{ {chain} }}; }}"])
    run.work(6)
    # The network is never mended, so the audit crosses it too.
    run.verdict(killed=[], lost_pages=0)
    assert "packets 0 " not in run_checked([*nft, "list table ip lossy"]).stdout


def test_a_firewall_passes_only_udp_to_one_node(scenario):
    run = scenario()
    before = run.incarnations()
    address = members(run.status())[4]["address"].partition(":")[0]
    nft = inside(run.cluster, "nft")

    def expelled():
        return [node for node, incarnation in run.incarnations().items() if incarnation != before[node]]

    with run.fault("endanger", *run.up):  # of a pair that cannot talk, the council may pick either
        chain = f"type filter hook input priority 0; ip daddr {address} meta l4proto tcp drop;"
        run_checked([*nft, f"table ip wall {{ chain in {{ {chain} }}; }}"])
        wait_for("an expulsion", expelled)
        run_checked([*nft, "delete table ip wall"])
        run.await_whole()
    victims = expelled()
    print(f"expelled: {victims}")
    run.rejoin(*victims)
    run.verdict(killed=victims, lost_pages=0)
