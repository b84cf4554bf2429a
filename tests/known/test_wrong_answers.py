"""Open bugs that give a wrong answer. Each test states what should hold, and is expected to fail."""

import contextlib
import signal
import subprocess
import sys
import time

from localcluster import BIN, BareKernel, LocalCluster, eventually, run_checked
from stage import PROGRAMS, PYTHON, answers, stage
from support import PERL, PIPES, read_line
from test_ends import VICTIM
from test_keys import Machines
from test_known_issues import known
from test_named_semaphores import PER_MACHINE

TEN_DAYS = "864000"


@known("sleepers-swap-at-move", is_race=True)
def test_receivers_that_block_during_a_failover_keep_their_order(tmp_path):
    for _ in range(3):
        with stage(tmp_path) as world:
            queue = world.queue(lambda chain: chain[0] == VICTIM)
            receivers = [world.spawn(node) for node in (0, 1, 2) * 2]
            world.machines.drill("crash", VICTIM)
            for receiver in receivers:
                receiver.begin(f"msgrcv({queue})")
                receiver.await_call()
                time.sleep(0.02)
            for receiver in receivers:
                world.settle(receiver)
            sizes = list(range(len(receivers)))
            for size in sizes:
                world.observer(f"msgsnd({queue}, size={size})")
            assert [receiver.result() for receiver in receivers] == sizes


@known("minority-answers-calls", is_race=True)
def test_a_call_waits_on_a_minority_that_has_both_copies(tmp_path):
    with stage(tmp_path, nodes=5) as world:
        queue = world.queue(lambda chain: set(chain) == {3, 4})
        world.machines.drill("cut", "3,4")
        time.sleep(1)
        world.victim.begin(f"msgsnd({queue})")
        assert not answers(world.victim, 3)


@known("one-signal-fails-all", is_race=True)
def test_a_signal_before_a_stop_interrupts_only_the_thread_that_handles_it():
    with LocalCluster(3) as cluster:
        assert int(cluster.run(2, [PROGRAMS / "listeners"]).stdout) == 0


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
def test_a_brief_stop_just_after_a_thaw_interrupts_a_semop(tmp_path):
    with stage(tmp_path, settings="") as world:
        cluster, sleeper = world.machines, world.victim
        sleeper.begin(f"semop({world.set(0)}, (0, -1, 0))")
        world.settle(sleeper)
        cluster.drill("blackout")
        eventually(lambda: cluster.ask_agent(VICTIM, "status")["frozen"])
        cluster.drill("heal")
        eventually(lambda: cluster.run(VICTIM, ["true"], check=False).returncode == 0)
        time.sleep(0.8)
        cluster.drill("pause", VICTIM)  # so that its agent cannot look in between
        with contextlib.suppress(ProcessLookupError):  # a slow host can get its node expelled
            sleeper.signal(signal.SIGSTOP)
            sleeper.signal(signal.SIGCONT)
        cluster.drill("resume", VICTIM)
        assert answers(sleeper, 3) and sleeper.result() == "EINTR"


@known("early-child-loses-terminal", is_race=True)
def test_a_child_keeps_the_terminal_when_its_parent_leads_their_group():
    script = """pipe(R, W); unless (fork) { close W; <R>; print tcgetpgrp(0) == getpgrp ? 'kept' : 'lost'; exit }
        setpgrp; sleep 1; close W; wait"""
    with LocalCluster(1) as cluster:
        job = ["bash", "-mc", '"$@"; true', "bash", *cluster.command(0, ["perl", "-MPOSIX", "-e", script])]
        on_terminal = [*PYTHON, "import pty, sys; pty.spawn(sys.argv[1:])", *job]
        assert run_checked(on_terminal, stdin=subprocess.DEVNULL).stdout == "kept"


@known("maps-inode-not-id")
def test_the_inode_in_maps_is_the_segments_id():
    script = "shmat($id = shmget(0, 4096, 0600), undef, 0) or die; open F, '/proc/self/maps'; print 0 + $id, ' ', grep /SYSV/, <F>"
    with LocalCluster(1) as cluster:
        id, *mapping = cluster.run(0, [*PERL, script]).stdout.split()
    assert mapping[4] == id


@known("remote-start-time")
def test_a_new_process_looks_new_from_a_machine_that_booted_earlier(agents, folder):
    for byte, boot in (150, []), (151, ["unshare", "--time", "--boottime", TEN_DAYS]), (152, []):
        agents.start(byte, "127.1.0.150,127.1.0.151,127.1.0.152", boot=boot)
    agents.await_service(150, 151)
    newer, older = ([BIN / "keyspan", "run", "--run-dir", folder / f"{byte}/run", "--"] for byte in (150, 151))
    with subprocess.Popen([*newer, "sh", "-c", "echo $$; read end"], **PIPES) as process:
        ask = ["nsenter", "--time", "--target", agents.running[151].pid, *older, "ps", "-o", "etimes=", "-p", read_line(process.stdout)]
        assert int(eventually(lambda: run_checked(ask, check=False).stdout)) < 3600


@known("spread-clock-jumps")
def test_the_monotonic_clock_does_not_jump_at_a_spread_exec(tmp_path):
    (tmp_path / "worker").symlink_to(sys.executable)
    master = "import subprocess, time; subprocess.run(['./worker', '-c', f'import time; print(time.monotonic() - {time.monotonic()})'])"
    with LocalCluster(4) as cluster:
        run_checked(["unshare", "--time", "--fork", "--monotonic", TEN_DAYS, BIN / "keyspan", "drill", "--dir", cluster.directory, "restart", 3])

        def jump():
            done = cluster.keyspan("run", "--node", 0, "--spread", "worker", "--nodes", "node3", "--", *PYTHON, master, cwd=tmp_path, stdin=subprocess.DEVNULL, check=False)
            return not done.stderr and done.stdout  # a worker that stays says so

        assert abs(float(eventually(jump))) < 3600


@known("death-signal-differs", is_race=True)
def test_a_spread_workers_death_signal_spares_its_child(tmp_path):
    (tmp_path / "worker").symlink_to(sys.executable)
    worker = """
import ctypes, os, signal, sys, time
if os.fork() == 0:
    time.sleep(2)
    sys.exit("the child lives")
ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # PR_SET_PDEATHSIG
print(flush=True)
time.sleep(30)
"""
    master = f"import subprocess; subprocess.Popen(['./worker', '-c', {worker!r}], stdout=subprocess.PIPE).stdout.readline()"
    job = ["sh", "-c", '"$@" 2>&1 | cat', "sh", *PYTHON, master]
    with LocalCluster(2) as cluster:
        done = cluster.keyspan("run", "--node", 0, "--spread", "worker", "--nodes", "node1", "--", *job, cwd=tmp_path, stdin=subprocess.DEVNULL)
    assert done.stdout == "the child lives\n"


@known("spread-balanced-undo-stays")
def test_a_worker_that_has_given_its_lock_back_is_spread():
    master = """$set = semget(0, 1, 0600);
        unless (fork) { semop($set, pack 's3', 0, $_, 0x1000) or die for 1, -1; exec 'cat', '/dev/shm/name' } wait"""
    with LocalCluster(3) as cluster:
        for node in 0, 1:
            cluster.run(node, ["sh", "-c", f"printf node{node} >/dev/shm/name"])
        done = cluster.keyspan("run", "--node", 0, "--spread", "cat", "--nodes", "node1", "--", "perl", "-e", master, stdin=subprocess.DEVNULL)
    assert done.stdout == "node1"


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
