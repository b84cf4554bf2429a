"""What programs make an agent hold beside objects: page tables, sleeping senders' texts, and what it learns of them."""

import re
from pathlib import Path

from localcluster import LocalCluster
from support import PERL
from test_budget import MB, agents, assert_others_work, small_cluster

# Each worker reads a byte in every 2 MB, which takes 4 MB of page tables, and stays. Prints how many were killed.
HEADERS = """
    $cube = shmat(shmget(0, 1000 << 21, 0600), undef, 0) // die $!;
    pipe(END_IN, END_OUT);
    for (1..64) {
        pipe(my $done_in, my $done_out);
        if (!fork) {
            close END_OUT;
            memread($cube, $byte, $_ << 21, 1) for 0..999;
            close $done_out;
            <END_IN>;
            exit;
        }
        close $done_out;
        <$done_in>;
    }
    close END_OUT;
    $killed += $? == 9 while wait > 0;
    print 0 + $killed;
"""

# Takes and gives back 10,000 locks that no earlier run has used, beside a strict segment.
LOCKS = """
    $page = shmat($segment = shmget(0, 4096, 0600), undef, 0) // die $!;
    memwrite($page, "x", 0, 1);
    $set = semget(0, 10000, 0600) // die $!;
    semctl($set, 0, IPC::SysV::SETALL(), pack("s*", (1) x 10000)) or die $!;
    for $lock (0..9999) { semop($set, pack("s3", $lock, $_, 0)) or die $! for -1, 1 }
    semctl($set, 0, 0, 0) && shmctl($segment, 0, 0) or die $!;
"""


def test_page_tables_that_do_not_fit_cost_their_programs_and_not_the_agent(tmp_path):
    with small_cluster(tmp_path, nodes=3, limit=256 * MB) as cluster:
        before = agents(cluster)
        done = cluster.run(0, [*PERL, HEADERS], timeout=300)
        assert 0 < int(done.stdout) < 56 and "page tables for segments do not fit" in done.stderr
        assert agents(cluster) == before
        assert_others_work(cluster)


def test_an_agents_memory_levels_off_while_programs_use_ever_new_locks():
    with LocalCluster(1) as cluster:

        def size_after_a_job():
            cluster.run(0, [*PERL, LOCKS], timeout=300)
            return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{agents(cluster)[0]}/status").read_text())[1]) << 10

        sizes = [size_after_a_job() for _ in range(7)]
        assert sizes[-1] - sizes[1] < 3 * MB, sizes
