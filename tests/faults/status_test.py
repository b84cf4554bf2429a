"""What `keyspan status` says while packets are lost."""

import threading

from recording import run_checked
from weather import inside


def test_status_waits_for_shards_whose_answers_are_late(scenario):
    run = scenario()
    nft = inside(run.cluster, "nft")
    # The council's datagrams pass, so nobody is suspected. The first byte marks a parcel.
    rules = "meta l4proto tcp drop; meta l4proto udp @th,64,8 2 drop;"
    mend = threading.Timer(1, run_checked, [[*nft, "delete table ip late"]])
    with run.fault("disturb", *run.up):
        run_checked([*nft, f"table ip late {{ chain in {{ type filter hook input priority 0; {rules} }}; }}"])
        mend.start()
        pages = run.status()["pages"]
        mend.join()
    assert pages["silent_shards"] == 0
    run.verdict(killed=[], lost_pages=0)
