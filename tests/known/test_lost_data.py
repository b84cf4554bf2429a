"""Open bugs that lose data. Each test states what should hold, and is expected to fail."""

import os
import shlex
import signal
import subprocess
import time
from pathlib import Path

import pytest
from localcluster import LocalCluster, eventually
from stage import PYTHON, answers, stage
from support import comes_true
from test_ends import HOLD, VICTIM, taking
from test_escapes import FUSE, with_fuse
from test_known_issues import known
from test_leaving import agent_pid
from test_overtaken_calls import own_clocks
from weather import Weather

VICTIMS_ADDRESS = f"127.1.0.{100 + VICTIM}"


@known("alarm-jump-loses-message", is_race=True)
def test_a_receive_that_a_signal_ends_leaves_the_message(tmp_path):
    with stage(tmp_path) as world:
        queue = world.queue(lambda chain: VICTIM not in chain)
        world.victim(f"leave_on({int(signal.SIGUSR1)})")
        world.victim.begin(f"msgrcv({queue})")
        world.settle(world.victim)
        with Weather(world.machines, "--delay-ms", 100, source=VICTIMS_ADDRESS):
            world.observer(f"msgsnd({queue})")
            time.sleep(0.05)  # the claim is on its way
            world.victim.signal(signal.SIGUSR1)
            assert world.victim.result() == 4 or world.observer(f"queued({queue})") == 1


@known("killed-receiver-takes-message", is_race=True)
def test_a_killed_sleeper_takes_nothing_later_though_its_clock_is_ahead(tmp_path, monkeypatch):
    with own_clocks(tmp_path, monkeypatch) as world:
        cluster = world.machines
        take, give, left = taking(world, "message")
        with Weather(cluster, "--delay-ms", 100, source=VICTIMS_ADDRESS):
            for _ in range(4):  # so that its node expects calls to be slow
                world.victim(f"{give}, {take}")
            (cluster.directory / f"node{VICTIM}/clock").write_text("+0.15\n")
            world.victim.begin(take)
            world.settle(world.victim)
            cluster.ask_agent(VICTIM, "activity")
            world.victim.kill_unseen()
            time.sleep(0.02)
            world.observer(give)
            world.victim.result()
        assert world.observer(left) == 0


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
