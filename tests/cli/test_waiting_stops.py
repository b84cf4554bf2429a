"""A stop outlasts its patience while the other agents need it."""

import signal

from support import *
from test_leaving import agent_pid, attach, await_rest, has_begun_to_drain
from test_membership import RECEIVE, SEND

# For how long a stop tries when nothing moves.
STOPS_PATIENCE = 30


def stop_in_order(cluster, nodes):
    for node in nodes:
        agent = agent_pid(cluster, node)
        os.kill(agent, signal.SIGTERM)
        eventually(lambda: is_dead(agent), 2 * PATIENCE)


def test_the_last_copies_stay_for_an_agent_that_waits_to_join():
    with LocalCluster(3) as cluster:
        cluster.run(0, [*PERL, SEND])
        stop_in_order(cluster, [2, 1])
        cluster.drill("restart", 2)
        last = agent_pid(cluster, 0)
        os.kill(last, signal.SIGTERM)
        eventually(lambda: is_dead(last) or "waits to join" in log(cluster, 0), 3 * PATIENCE)
        assert not is_dead(last)
        cluster.drill("restart", 1)
        eventually(lambda: is_dead(last), 2 * PATIENCE)
        eventually(lambda: cluster.run(1, ["true"], check=False).returncode == 0)
        cluster.run(1, [*PERL, RECEIVE], timeout=PATIENCE)


def test_a_lone_member_stays_for_an_agent_that_waits_to_join(folder):
    with configured(folder, 3, "copies = 3") as cluster:
        for turn in range(6):  # it is alone for 25 ms, and looks every 100
            await_rest(cluster, 3)
            cluster.run(0, [*PERL, SEND])
            agent = agent_pid(cluster, 0)
            for node in (1, 2):
                cluster.drill("crash", node)
            time.sleep(3.6)  # a lease
            for node in (1, 2):
                cluster.drill("restart", node)
            time.sleep(turn / 60)
            os.kill(agent, signal.SIGTERM)
            eventually(lambda: is_dead(agent), 2 * PATIENCE)
            cluster.drill("restart", 0)
            eventually(lambda: cluster.run(0, ["true"], check=False).returncode == 0)
            cluster.run(0, [*PERL, RECEIVE], timeout=PATIENCE)


def test_a_signalled_voter_waits_for_its_turn_behind_a_stop_that_finds_no_room(folder):
    pages = 72_000
    with configured(folder, 6, "memory_mb = 300\npages.cache_mb = 16") as cluster:
        cluster.run(5, [*PERL, f"{attach(pages)} memwrite($at, 'x' x 4096, $_ * 4096, 4096) for 0..{pages - 1}"])
        stop_in_order(cluster, [1, 2])
        with subprocess.Popen([BIN / "keyspan", "drain", "--dir", cluster.directory, "--node", "4", "--shards-only"]) as stuck:
            eventually(lambda: has_begun_to_drain(cluster, 4))
            last = agent_pid(cluster, 0)
            os.kill(last, signal.SIGTERM)
            assert stuck.wait(3 * PATIENCE) == 1
        eventually(lambda: is_dead(last) or has_begun_to_drain(cluster, 0), 3 * PATIENCE)
        assert not is_dead(last)
