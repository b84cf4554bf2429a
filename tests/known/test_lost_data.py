"""Open bugs that lose data. Each test states what should hold, and is expected to fail."""

import os
import shlex
import signal
import subprocess
import time
from pathlib import Path

import pytest
from localcluster import LocalCluster, eventually
from stage import PROGRAMS, PYTHON, answers, stage
from support import comes_true
from test_ends import HOLD, VICTIM
from test_escapes import FUSE, with_fuse
from test_known_issues import known
from test_leaving import agent_pid
from weather import Weather

VICTIMS_ADDRESS = f"127.1.0.{100 + VICTIM}"


@known("alarm-jump-loses-message", is_race=True)
def test_a_receive_that_an_alarm_ends_leaves_the_message(tmp_path):
    with stage(tmp_path) as world:
        queue = world.queue(lambda chain: VICTIM not in chain)
        with Weather(world.machines, "--delay-ms", 20):
            for milliseconds in range(10, 200, 20):
                world.observer(f"msgsnd({queue})")
                received = int(world.machines.run(VICTIM, [PROGRAMS / "timed-receiver", queue, milliseconds]).stdout)
                assert world.observer(f"msgrcv({queue}, NOWAIT)") == ("ENOMSG" if received else 4)


@known("dead-receiver-takes-message", is_race=True)
def test_a_message_outlasts_a_machine_on_which_no_receive_returned_it(tmp_path):
    with stage(tmp_path, settings="lease_ms = 5000\n") as world:
        queue = world.queue(lambda chain: VICTIM not in chain)
        world.victim.begin(f"msgrcv({queue})")
        world.settle(world.victim)
        with Weather(world.machines, "--delay-ms", 100, source=VICTIMS_ADDRESS):
            world.observer.begin(f"msgsnd({queue})")
            time.sleep(0.05)  # the claim is on its way
            os.kill(agent_pid(world.machines, VICTIM), signal.SIGKILL)
            world.observer.result()
            received = world.victim.result() == 4
            assert received or comes_true(lambda: world.observer(f"queued({queue})") == 1, 12)


@known("killed-receiver-takes-message", is_race=True)
def test_a_receiver_that_is_killed_while_its_node_sends_late_takes_no_later_message(tmp_path):
    with stage(tmp_path) as world:
        queue = world.queue(lambda chain: VICTIM not in chain)
        world.victim.begin(f"msgrcv({queue})")
        world.settle(world.victim)
        with Weather(world.machines, "--delay-ms", 150, source=VICTIMS_ADDRESS):
            world.victim.kill_unseen()
            time.sleep(0.05)
            world.observer(f"msgsnd({queue})")
        world.victim.result()
        assert world.observer(f"queued({queue})") == 1


@known("cut-holders-write-lands-late")
def test_a_lock_does_not_pass_on_while_its_holders_write_is_on_the_way_to_a_file_server(tmp_path):
    """The server is outside Keyspan, and keeps the write waiting."""
    with stage(tmp_path, settings="") as world:
        lock, gate = world.set(1), tmp_path / "server.gate"
        script = f"semop({lock}, pack 's3', 0, -1, 0x1000) && open(F, '+<server/file') or die; syswrite F, 'old'"
        holder = shlex.join(world.machines.command(VICTIM, ["perl", "-e", script]))
        gate.touch()
        with subprocess.Popen(["timeout", "120", "unshare", "--mount", *with_fuse("server", FUSE, holder)], cwd=tmp_path):
            try:
                eventually((tmp_path / "server.waiting").exists)
                world.machines.drill("cut", VICTIM)
                world.observer.begin(f"semop({lock}, {HOLD})")
                assert not answers(world.observer, 60)
            finally:
                gate.unlink()
                world.machines.drill("heal")
