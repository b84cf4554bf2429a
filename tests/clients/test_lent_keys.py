"""Gets that a node answers from keys that it has borrowed."""

import subprocess
import sys
import time

from localcluster import LocalCluster, eventually, stop

KEYS = 100
# For each line of input, prints what the three gets give for each key.
OPENER = """$| = 1; while (<STDIN>) {
  print join(" ", map { 0 + ($_ // -1) } map { scalar semget($_, 1, 0), scalar msgget($_, 0), scalar shmget($_, 1, 0) } @ARGV), "\\n"
}"""
MAKER = 'print map { (0 + ($_ // die)) . " " } semget($_, 1, 03600), msgget($_, 03600), shmget($_, 1, 03600) for @ARGV'


def test_a_node_that_answers_gets_itself_sees_each_removal_and_creation_at_once(cluster, key):
    keys = [key // 2 + 1 + i for i in range(KEYS)]
    ids = cluster.run(0, ["perl", "-e", MAKER, *keys]).stdout.split()
    opener = cluster.start(1, ["perl", "-e", OPENER, *keys], stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def answered_itself():
        return cluster.ask_agent(1, "activity")["counters"]["gets_from_loans"]

    def opens_from_loans():
        before = answered_itself()
        print(file=opener.stdin, flush=True)
        assert opener.stdout.readline().split() == ids
        return answered_itself() > before

    try:
        eventually(opens_from_loans)
        cluster.run(2, ["ipcrm", "-S", keys[0], "-Q", keys[0], "-M", keys[0]])
        ids[:3] = ["-1"] * 3
        eventually(opens_from_loans)
        ids[:3] = cluster.run(0, ["perl", "-e", MAKER, keys[0]]).stdout.split()
        opens_from_loans()
    finally:
        stop(opener)


# `warm` opens every key so often that the thread is shown them all. Each check follows it at once.
CHANGER = r"""use Errno; $| = 1;
%ids = map { $_ => semget($_, 2, 03640) // die } @ARGV;
sub warm { for (1..10) { for (@ARGV) { $gets++; (semget($_, 2, 0600) // -1) == $ids{$_} or die "get: $!" } } }
sub fails { my ($id, $name) = @_; !defined $id && $!{$name} or die "no $name at line ", (caller)[2] }
while (<STDIN>) {
  $key = $ARGV[$. % @ARGV];
  warm; fails(scalar semget($key, 3, 0), EINVAL); fails(scalar semget($key, -1, 0), EINVAL);
  fails(scalar semget($key, 2, 03600), EEXIST); fails(scalar msgget($key, 0), ENOENT);
  warm; $> = 65534; fails(scalar semget($key, 2, 0600), EACCES); $> = 0;
  warm; semctl($ids{$key}, 0, 0, 0) or die; fails(scalar semget($key, 2, 0600), ENOENT);
  $ids{$key} = semget($key, 2, 03640) // die;
  print "$gets\n"; $gets = 0;
}
semctl($_, 0, 0, 0) for values %ids"""


def semgets_served(cluster, node):
    return cluster.ask_agent(node, "activity")["calls"]["semget"]["count"]


def test_a_thread_that_answers_its_own_gets_sees_each_change_at_once(cluster, key):
    """Its own removal comes by way of the home, like any node's."""
    keys = [key // 2 + 1 + i for i in range(KEYS)]
    changer = cluster.start(1, ["perl", "-e", CHANGER, *keys], stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def round_needs_little_of_the_agent():
        before = semgets_served(cluster, 1)
        print(file=changer.stdin, flush=True)
        gets = int(changer.stdout.readline())
        return semgets_served(cluster, 1) - before < gets / 4

    try:
        for _ in range(5):
            eventually(round_needs_little_of_the_agent)
        changer.stdin.close()
        assert changer.wait(60) == 0
    finally:
        stop(changer)


# Keeps writing when its last successful get began.
ENDLESS_OPENER = """import ctypes, os, time
semget = ctypes.CDLL(None).semget
while True:
    for key in range(1, 101):
        began = time.monotonic()
        assert semget(key, 1, 0o1600) >= 0
    os.pwrite(1, b"%20f" % began, 0)"""


def test_a_thread_answers_no_get_when_its_node_has_not_heard_from_the_others(tmp_path):
    """Its agent is stopped, and so cannot hide the keys. The node is frozen only after 2.7 s."""
    with LocalCluster(nodes=3) as cluster, (tmp_path / "began").open("w") as log:
        opener = cluster.start(1, [sys.executable, "-c", ENDLESS_OPENER], stdout=log)
        eventually(lambda: cluster.ask_agent(1, "activity")["counters"]["gets_from_loans"] > 2 * semgets_served(cluster, 1))
        cluster.drill("pause", 1)
        paused = time.monotonic()
        time.sleep(1)
        last = float((tmp_path / "began").read_text())
        cluster.drill("resume", 1)
        stop(opener)
    assert last < paused + 0.25
