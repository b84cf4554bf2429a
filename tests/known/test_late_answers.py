"""A fault may delay a call, but must not change its answer."""

import contextlib
import os
import signal
import subprocess
import time

import pytest
from localcluster import BIN, LocalCluster, ask_agent, eventually
from stage import LONG_LEASE, PROGRAMS, Stage, answers, heavy, stage
from support import PairedCluster, comes_true, configured, set_clock
from test_ends import VICTIM
from test_overtaken_calls import own_clocks


VOTER, CALLERS = 0, (1, 2, 4)


def test_receivers_that_block_during_a_failover_keep_their_order(tmp_path):
    for _ in range(3):
        with configured(tmp_path, 5, LONG_LEASE, "--voters", 1) as cluster:
            block_during_failover(Stage(cluster, tmp_path), gap=0)


def block_during_failover(world, gap):
    """The only voter is paused until every call is with its agent, so that the failover waits for them."""
    cluster = world.machines
    queue = world.queue(lambda chain: chain[0] == VICTIM and VOTER not in chain)
    receivers = [(node, world.spawn(node)) for node in CALLERS * 2]
    for _, receiver in receivers:
        assert receiver(f"msgrcv({queue}, NOWAIT)") == "ENOMSG"  # so that its next wait is no part of a first call
    cluster.drill("pause", VOTER)
    cluster.drill("crash", VICTIM)
    for node, receiver in receivers:
        receiver.begin(f"msgrcv({queue})")
        eventually(lambda: str(receiver.pid) in callers_on(cluster, node))
        time.sleep(gap)
    cluster.drill("resume", VOTER)
    for _, receiver in receivers:
        world.settle(receiver)
    sizes = list(range(len(receivers)))
    for size in sizes:
        world.observer(f"msgsnd({queue}, size={size})")
    assert [receiver.result() for _, receiver in receivers] == sizes


def callers_on(cluster, node):
    return ask_agent(cluster.directory / f"node{node}/run", "callers", patience_ms=5).get(f"node{node}", {})


@pytest.mark.parametrize("lead", ["+9", "-9"])
def test_receivers_keep_their_order_in_a_failover_though_a_clock_is_wrong(tmp_path, monkeypatch, lead):
    """With no clock to trust, a call is placed late by its time on the way to the new head. The gaps outlast that."""
    with own_clocks(tmp_path, monkeypatch, Stage, 5, "--voters", 1) as world:
        set_clock(world.machines, CALLERS[0], lead)
        block_during_failover(world, gap=0.25)


def test_a_call_waits_on_a_minority_that_has_both_copies(tmp_path):
    with stage(tmp_path, nodes=5, kind=PairedCluster) as world:
        queue = world.queue(lambda chain: set(chain) == {3, 4})
        world.machines.drill("cut", "3,4")
        time.sleep(1)
        world.victim.begin(f"msgsnd({queue})")
        assert not answers(world.victim, 3)
        world.machines.drill("heal")
        assert world.victim.result() == 0


def test_a_signal_before_a_stop_interrupts_only_the_thread_that_handles_it():
    with LocalCluster(3) as cluster:
        assert int(cluster.run(2, [PROGRAMS / "listeners"]).stdout) == 0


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


def checkpoint_under_timeout(cluster, *options):
    job = '$SIG{TERM} = sub { $SIG{TERM} = "DEFAULT"; select undef, undef, undef, 0.05; print "saved"; exit }; kill ALRM, getppid; 1 while 1'
    return under_timeout(cluster, job, *options)


def under_timeout(cluster, job, *options):
    """`timeout` keeps the only core from its first signal to its second, unless it waits in between."""
    alone = ["taskset", "-c", min(os.sched_getaffinity(0)), "chrt", "--fifo", "--reset-on-fork", 1]
    return cluster.keyspan("run", "--node", 0, *options, "--", *alone, "timeout", 60, "perl", "-e", job, stdin=subprocess.DEVNULL, check=False).stdout


def test_the_two_signals_of_timeout_merge():
    with LocalCluster(1) as cluster:
        assert [checkpoint_under_timeout(cluster) for _ in range(40)] == ["saved"] * 40


def test_the_two_signals_of_timeout_merge_though_the_first_thread_blocks_them():
    job = """use POSIX; $SIG{TERM} = sub { ++$runs }; sigprocmask(SIG_BLOCK, $term = POSIX::SigSet->new(SIGTERM)); kill ALRM, getppid;
             $pending = POSIX::SigSet->new; sigpending($pending) until $pending->ismember(SIGTERM);
             sigprocmask(SIG_UNBLOCK, $term); select undef, undef, undef, 0.05; print $runs"""
    with LocalCluster(1) as cluster:
        assert [under_timeout(cluster, job) for _ in range(10)] == ["1"] * 10


@heavy
def test_a_dead_sleeper_is_passed_over_though_it_was_once_frozen(tmp_path):
    def change(by):
        return ["perl", "-e", f"semop(semget(1, 1, 01600), pack 's3', 0, {by}, 0) or die"]

    with configured(tmp_path, 4, "lease_ms = 10000\n") as cluster:
        sleeper = cluster.start(3, change(-1))
        eventually(lambda: "perl" in cluster.keyspan("blocked").stdout)
        for fault, frozen in ("blackout", True), ("heal", False):
            cluster.drill(fault)
            eventually(lambda: cluster.ask_agent(3, "status")["frozen"] == frozen, 60)
        if comes_true(lambda: sleeper.poll() is not None, 3):
            raise RuntimeError("the sleeper has ended")
        cluster.drill("crash", 3)
        post = cluster.start(0, change(1))
        assert comes_true(lambda: post.poll() == 0, 5)
