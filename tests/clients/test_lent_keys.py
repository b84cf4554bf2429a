"""Gets that a node answers from keys that it has borrowed."""

import subprocess

from localcluster import eventually, stop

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
