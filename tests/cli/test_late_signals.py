"""A signal that a cut holds up must not arrive after its sender's end has been seen."""

import os
import select
import signal

import pytest
from support import *

# Counts signals. For each line of input, it prints the count.
TARGET = '$| = 1; $SIG{USR1} = sub { ++$count }; print "$$\\n"; while (1) { print $count + 0, "\\n" if <STDIN> }'
SENDER = '$| = 1; print "$$\\n"; $target = <STDIN>; print "sending\\n"; kill "USR1", $target'


def tell(process, line=""):
    os.write(process.stdin.fileno(), f"{line}\n".encode())
    return read_line(process.stdout)


def signal_across_a_cut(cluster, launcher=()):
    """Returns the target on node 1, and the sender on node 3, which waits in kill, with its pid."""
    target, sender = cluster.start(1, ["perl", "-e", TARGET], **PIPES), cluster.start(3, [*launcher, "perl", "-e", SENDER], **PIPES)
    target_pid, sender_pid = read_line(target.stdout), read_line(sender.stdout)
    cluster.drill("cut", 3)
    assert tell(sender, target_pid) == "sending"
    return target, target_pid, sender, sender_pid


def test_an_expelled_nodes_signal_is_dropped_at_the_heal(folder):
    with configured(folder, 4, "lease_ms = 8000\n") as cluster:
        target, target_pid, sender, sender_pid = signal_across_a_cut(cluster)
        assert cluster.run(0, ["kill", "-0", sender_pid], check=False).returncode != 0
        cluster.drill("heal")
        sender.wait()
        eventually(lambda: cluster.run(3, ["kill", "-0", target_pid], check=False).returncode == 0)  # behind the signal
        assert tell(target) == "0"


@pytest.mark.parametrize("watch", [
    '"$@"; echo ended',
    '"$@" | { cat; echo ended; }',
], ids=["wait", "pipe"])
def test_the_end_of_a_sender_that_is_killed_in_a_short_cut_is_seen_after_its_signal(folder, watch):
    with configured(folder, 4, "lease_ms = 60000\n") as cluster:
        target, target_pid, parent, _ = signal_across_a_cut(cluster, ["sh", "-c", watch, "sh"])
        sender = child_named(program_of(parent), "perl")
        time.sleep(1)
        os.kill(sender, signal.SIGKILL)
        seen = select.select([parent.stdout], [], [], 3)[0]
        cluster.drill("heal")
        assert read_line(parent.stdout) == "ended"
        cluster.run(3, ["kill", "-0", target_pid])
        assert not (seen and tell(target) == "1")
