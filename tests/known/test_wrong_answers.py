"""Open bugs that give a wrong answer. Each test states what should hold, and is expected to fail."""

import signal
import subprocess

from localcluster import BIN, BareKernel, LocalCluster, eventually, run_checked
from stage import PROGRAMS, PYTHON, answers, stage
from support import PERL, PIPES, PairedCluster, read_line
from test_ends import VICTIM
from test_keys import Machines
from test_known_issues import known
from test_late_answers import checkpoint_under_timeout
from test_named_semaphores import PER_MACHINE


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


@known("thaw-hides-brief-stop", is_race=True)
def test_a_stop_that_ends_during_a_freeze_interrupts_a_semop(tmp_path):
    with stage(tmp_path, settings="") as world:
        cluster, sleeper = world.machines, world.victim
        sleeper.begin(f"semop({world.set(0)}, (0, -1, 0))")
        world.settle(sleeper)
        cluster.drill("blackout")
        eventually(lambda: cluster.ask_agent(VICTIM, "status")["frozen"])
        cluster.drill("pause", VICTIM)  # so that its agent cannot look in between
        sleeper.signal(signal.SIGSTOP)
        sleeper.signal(signal.SIGCONT)
        cluster.drill("resume", VICTIM)
        cluster.drill("heal")
        assert answers(sleeper, 4) and sleeper.result() == "EINTR"


@known("minority-answers-calls", is_race=True)
def test_a_call_waits_on_a_minority_that_has_just_been_cut_off(tmp_path):
    with stage(tmp_path, nodes=5, kind=PairedCluster) as world:
        queue = world.queue(lambda chain: set(chain) == {3, 4})
        world.machines.drill("cut", "3,4")
        world.victim.begin(f"msgsnd({queue})")
        assert not answers(world.victim, 3)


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


@known("outside-process-splits")
def test_a_process_outside_keyspan_cannot_create_a_key_that_a_job_has():
    create = ["perl", "-e", "print defined msgget(77, 03600) ? 'made' : 'refused'"]  # IPC_CREAT | IPC_EXCL
    with LocalCluster(1) as cluster, BareKernel() as outside:
        assert [place.run(0, create).stdout for place in (cluster, outside)] == ["made", "refused"]


@known("local-keys-differ")
def test_two_names_of_a_local_file_give_one_key_on_two_machines():
    with Machines(5) as machines:
        keys = set()
        for node, name in (3, "first"), (4, "second"):
            machines.outside(node, "touch /var/lib/first; ln /var/lib/first /var/lib/second")
            keys.add(machines.run(node, ["perl", "-MIPC::SysV=ftok", "-e", f"print ftok('/var/lib/{name}', 1) // die"]).stdout)
    assert len(keys) == 1


@known("semaphore-guessed-local")
def test_a_named_semaphore_of_a_program_with_no_segment_is_created_once():
    with LocalCluster(2) as cluster:
        outcomes = [cluster.run(node, [PER_MACHINE, "open:/lock:cx:0600:1"]).stdout.strip() for node in (0, 1)]
    assert outcomes == ["0", "EEXIST"]


@known("early-child-loses-terminal")
def test_a_later_child_keeps_the_terminal_when_its_parent_leads_a_pipeline():
    script = "setpgrp; fork or print tcgetpgrp(0) == getpgrp ? 'kept' : 'lost'; wait"
    with LocalCluster(1) as cluster:
        job = ["bash", "-mc", '"$@" | cat; true', "bash", *cluster.command(0, ["perl", "-MPOSIX", "-e", script])]
        on_terminal = [*PYTHON, "import pty, sys; pty.spawn(sys.argv[1:])", *job]
        assert run_checked(on_terminal, stdin=subprocess.DEVNULL).stdout == "kept"
