"""The network loses some of its packets, or the large parcels."""

import pytest
from recording import run_checked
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
