"""What still holds where an assumption of the guarantees is broken, or the reference lists a difference.

See journal/decisions/refuting-known-issues.md.
"""

import errno
import os
import shlex
import signal
import subprocess
import time

from localcluster import BareKernel, LocalCluster, eventually
from stage import answers, stage
from support import PairedCluster
from test_ends import HOLD, VICTIM
from test_escapes import FUSE, with_fuse
from test_keys import Machines
from test_leaving import agent_pid
from test_outside_keys import ClusterOn
from weather import Weather

FTOK = ["perl", "-MIPC::SysV=ftok", "-e"]


def end_a_receive_in_its_last_round_trip(world, end):
    """Sends three messages, of 1 to 3 bytes, of which a sleeper may get the first. Nobody gets one twice."""
    queue = world.queue(lambda chain: VICTIM not in chain)
    world.victim.begin(f"msgrcv({queue})")
    world.settle(world.victim)
    with Weather(world.machines, "--delay-ms", 100, source=f"127.1.0.{100 + VICTIM}"):
        world.observer.begin(f"[msgsnd({queue}, size=size) for size in (1, 2, 3)]")
        time.sleep(0.05)  # the claim is on its way
        end()
        assert world.observer.result() == [0, 0, 0]
        received = world.victim.result()
    left = world.observer(f"list(iter(lambda: msgrcv({queue}, NOWAIT), 'ENOMSG'))")
    assert (received, left) in [(1, [2, 3]), ("ended", [2, 3]), ("ended", [1, 2, 3])]


def test_a_receiver_whose_machine_crashes_takes_at_most_its_own_message(tmp_path):
    with stage(tmp_path, settings="lease_ms = 5000\n") as world:
        agent = agent_pid(world.machines, VICTIM)
        end_a_receive_in_its_last_round_trip(world, lambda: os.kill(agent, signal.SIGKILL))


def test_a_receiver_whose_handler_never_returns_takes_at_most_its_own_message(tmp_path):
    with stage(tmp_path) as world:
        world.victim(f"leave_on({int(signal.SIGUSR1)})")
        end_a_receive_in_its_last_round_trip(world, lambda: world.victim.signal(signal.SIGUSR1))


def test_a_lock_passes_on_though_a_file_server_keeps_its_cut_off_holders_write(tmp_path):
    with stage(tmp_path, settings="") as world:
        lock, gate = world.set(1), tmp_path / "server.gate"
        script = f"semop({lock}, pack 's3', 0, -1, 0x1000) && open(F, '+<server/file') or die; syswrite F, 'old'"
        holder = shlex.join(world.machines.command(VICTIM, ["perl", "-e", script]))
        gate.touch()
        with subprocess.Popen(["timeout", "120", "unshare", "--mount", *with_fuse("server", FUSE, holder)], cwd=tmp_path):
            try:
                eventually((tmp_path / "server.waiting").exists)
                world.machines.drill("cut", VICTIM)
                assert world.observer(f"semop({lock}, {HOLD})") == 0
            finally:
                gate.unlink()
                world.machines.drill("heal")
        assert world.observer(f"semctl({lock}, GETVAL)") == 0


def test_the_majority_sees_all_that_a_minority_answered_before_it_knew_of_the_cut(tmp_path):
    with stage(tmp_path, nodes=5, kind=PairedCluster) as world:
        queue = world.queue(lambda chain: set(chain) == {3, 4})
        world.machines.drill("cut", "3,4")
        sent = 0
        while sent < 1000:
            world.victim.begin(f"msgsnd({queue})")
            if not answers(world.victim, 1):
                break
            assert world.victim.result() == 0
            sent += 1
            time.sleep(0.02)
        assert sent < 1000
        world.observer.begin(f"queued({queue})")
        assert not answers(world.observer, 1)
        world.machines.drill("heal")
        assert world.observer.result() in (sent, sent + 1)
        assert (world.victim.result(), world.observer(f"queued({queue})")) == (0, sent + 1)


def test_a_semop_that_sleeps_through_a_stop_during_a_freeze_takes_a_later_post(tmp_path):
    with stage(tmp_path, settings="") as world:
        cluster, sleeper, id = world.machines, world.victim, world.set(0)
        sleeper.begin(f"semop({id}, (0, -1, 0))")
        world.settle(sleeper)
        cluster.drill("blackout")
        eventually(lambda: cluster.ask_agent(VICTIM, "status")["frozen"])
        cluster.drill("pause", VICTIM)  # so that its agent cannot look in between
        sleeper.signal(signal.SIGSTOP)
        sleeper.signal(signal.SIGCONT)
        cluster.drill("resume", VICTIM)
        cluster.drill("heal")
        assert world.observer(f"semop({id}, (0, 1, 0))") == 0
        assert (sleeper.result(), world.observer(f"semctl({id}, GETVAL)")) in [(0, 0), ("EINTR", 1)]


def test_the_manuals_sysctl_stops_only_the_processes_outside_keyspan():
    create = ["perl", "-e", "print defined $_->() ? 0 : $! + 0, ' ' for sub { msgget 7, 01600 }, sub { semget 7, 1, 01600 }, sub { shmget 7, 1, 01600 }"]
    with BareKernel() as machine, ClusterOn(machine) as cluster:
        machine.run(0, ["sh", "-ec", "cd /proc/sys/kernel; echo 0 >msgmni; echo 0 >shmmni; echo 32000 1024000000 500 0 >sem"])
        assert machine.run(0, create).stdout.split() == [str(errno.ENOSPC)] * 3
        assert machine.run(0, cluster.command(0, create)).stdout.split() == ["0"] * 3


def test_each_name_of_a_local_file_has_one_key_on_all_machines():
    """The two names were first used on two machines, so nothing showed that they are one file."""
    with Machines(5) as machines:

        def key(node, name):
            return machines.run(node, [*FTOK, f"print ftok('/var/lib/{name}', 1) // die"]).stdout

        for node in 3, 4:
            machines.outside(node, "touch /var/lib/first; ln /var/lib/first /var/lib/second")
        keys = key(3, "first"), key(4, "second")
        assert (key(4, "first"), key(3, "second")) == keys


def test_machines_agree_on_a_paths_key_whichever_asks_first_after_a_start():
    """The nodes' files have different inode numbers."""
    script = "open F, '>', qq(/dev/shm/$_) for reverse 0 .. shift; print ftok('/dev/shm/0', 1) // die"
    for order in (0, 1), (1, 0):
        with LocalCluster(3) as cluster:
            assert len({cluster.run(node, [*FTOK, script, node]).stdout for node in order}) == 1
