"""Open bugs beside a firewall. Each test states what should hold, and is expected to fail."""

from localcluster import run_checked
from stage import heavy
from support import comes_true, configured, in_network
from test_known_issues import known


@heavy
@known("udp-only-voter-stops-council", is_race=True)
def test_calls_go_on_after_a_voter_crashes_while_anothers_tcp_is_blocked(tmp_path):
    with configured(tmp_path, 6, "copies = 3\n") as cluster:
        (host,) = (node["address"].partition(":")[0] for node in cluster.status()["nodes"] if node["name"] == "node1")
        rules = "".join(f"ip {side} {host} meta l4proto tcp drop; " for side in ("saddr", "daddr"))
        run_checked([*in_network(cluster), "/usr/sbin/nft", f"table ip wall {{ chain in {{ type filter hook input priority 0; {rules}}}; }}"])
        cluster.drill("crash", 2)
        calls = cluster.start(5, ["perl", "-e", "semop(semget($_, 1, 01600), pack 's3', 0, 1, 0) or die for 1..50"])
        assert comes_true(lambda: calls.poll() == 0, 60)
