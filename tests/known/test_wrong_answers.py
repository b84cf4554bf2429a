"""Open bugs that give a wrong answer. Each test states what should hold, and is expected to fail."""

import signal
import subprocess

from localcluster import BIN, BareKernel, LocalCluster, eventually, run_checked
from stage import PROGRAMS, PYTHON, answers, stage
from support import PERL, PIPES, PairedCluster, read_line
from test_ends import VICTIM
from test_known_issues import known
from test_late_answers import checkpoint_under_timeout


@known("attach-steals-mains-signal", is_race=True)
def test_a_first_thread_that_attaches_passes_no_signal_to_a_listener():
    script = """
import ctypes, signal, threading
libc, ticks = ctypes.CDLL(None), []
libc.shmat.restype = ctypes.POINTER(ctypes.c_char)
segment, queue = libc.shmget(0, 4096, 0o600), libc.msgget(0, 0o600)
listener = threading.Thread(target=libc.msgrcv, args=[queue, ctypes.create_string_buffer(16), 8, None, 0], daemon=True)
listener.start()
signal.signal(signal.SIGALRM, lambda *_: ticks.append(1))
for count in range(40):
    signal.setitimer(signal.ITIMER_REAL, 0.03)
    while len(ticks) == count:
        libc.shmdt(libc.shmat(segment, None, 0))
print("sleeps" if listener.is_alive() else "failed")
"""
    with LocalCluster(3) as cluster:
        assert cluster.run(0, [*PYTHON, script]).stdout == "sleeps\n"


@known("timeout-signals-twice", is_race=True)
def test_the_two_signals_of_timeout_merge_in_a_spread_worker():
    with LocalCluster(2) as cluster:
        assert checkpoint_under_timeout(cluster, "--spread", "perl", "--nodes", "node1") == "saved"


@known("maps-inode-not-id")
def test_the_inode_in_maps_is_the_segments_id():
    script = "shmat($id = shmget(0, 4096, 0600), undef, 0) or die; open F, '/proc/self/maps'; print 0 + $id, ' ', grep /SYSV/, <F>"
    with LocalCluster(1) as cluster:
        id, *mapping = cluster.run(0, [*PERL, script]).stdout.split()
    assert mapping[4] == id


@known("early-child-loses-terminal")
def test_a_later_child_keeps_the_terminal_when_its_parent_leads_a_pipeline():
    script = "setpgrp; fork or print tcgetpgrp(0) == getpgrp ? 'kept' : 'lost'; wait"
    with LocalCluster(1) as cluster:
        job = ["bash", "-mc", '"$@" | cat; true', "bash", *cluster.command(0, ["perl", "-MPOSIX", "-e", script])]
        on_terminal = [*PYTHON, "import pty, sys; pty.spawn(sys.argv[1:])", *job]
        assert run_checked(on_terminal, stdin=subprocess.DEVNULL).stdout == "kept"
