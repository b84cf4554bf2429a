"""Faults while nodes repeat themselves, so that Keyspan has learnt their patterns. See patterns.cpp."""

import os
import random
import select
import subprocess
from collections import Counter

import pytest
from conftest import NO_STRICT_SAVES, both_policies
from localcluster import run_checked
from random_test import SEED, put_fault
from recording import BIN, PATIENCE, ask, wait_for
from weather import Weather

ROUNDS = int(os.environ.get("KEYSPAN_FAULT_STEPS", "2"))
PAUSE_US = int(os.environ.get("KEYSPAN_FAULT_PAUSE_US", "4000"))

PROGRAM = BIN / "faults-patterns"
COUNTERS_KEY = 0x50540003  # as in patterns.cpp
THIN, THICK, WIDE = 9, 141, 1301  # half pages in a slab


class Job:
    """One process of each role on each node, in a key space of their own. All jobs use the same keys."""

    def __init__(self, run, name, slab, roles):
        self.run = run
        self.name = name
        self.roles = roles
        self.ledger = run.folder / f"{name}.ledger"
        self.workers = []  # the node and process of each
        self._once("setup", slab)
        self.start(*run.up)
        run.on_start.append(self.start)

    def _command(self, node, role, number):
        *launcher, dashes = self.run.cluster.command(node, [])
        return [*launcher, "--space", self.name, dashes, str(PROGRAM), str(self.ledger), role, str(node), str(number)]

    def _once(self, role, number=0):
        done = run_checked(self._command(self.run.witness(), role, number), check=False, timeout=PATIENCE)
        assert done.returncode == 0, done.stdout + done.stderr[-500:]
        return done.stdout

    def steer(self, role, node=0, number=0):
        return run_checked([PROGRAM, self.ledger, role, node, number], timeout=PATIENCE).stdout

    def start(self, *nodes):
        """Returns when each new process has made some steps."""
        for node, process in self.workers:
            if node in nodes:  # killing the recorder's programs spares these
                process.kill()
        old = len(self.workers)
        for node in nodes:
            for role in self.roles:
                with (self.run.folder / f"{self.name}.{len(self.workers)}.{role}.log").open("w") as log:
                    process = subprocess.Popen(
                        self._command(node, role, PAUSE_US), stdout=subprocess.PIPE, stderr=log, text=True
                    )
                self.workers.append((node, process))
        for _, process in self.workers[old:]:
            assert select.select([process.stdout], [], [], PATIENCE)[0], f"{process.args} makes no progress"

    def finish(self):
        """Removes the space. Counts the pages that gave SIGBUS by area, and by what they were to the dead."""
        self.run.on_start.remove(self.start)
        latest = {(node, process.args[-3]): process for node, process in self.workers}
        living = [process for (node, _), process in latest.items() if node in self.run.up]
        self.steer("stop")
        assert not "".join(process.communicate(timeout=PATIENCE)[0] for _, process in self.workers).strip()
        assert not [process.args for _, process in self.workers if process.returncode == 1]
        assert not [(process.args, process.returncode) for process in living if process.returncode]
        lost = Counter(tuple(line.split()[1:]) for line in self._once("audit").splitlines())
        accesses, calls, looks = map(int, self.steer("totals").split())
        print(f"{self.name}: {accesses} accesses, {calls} calls, {looks} looks, SIGBUS: {dict(lost)}")
        assert accesses and (looks or "look" not in self.roles)
        self.run.cluster.run(self.run.witness(), [BIN / "keyspan", "space", "remove", self.name])
        return lost

    def finish_and_count_wrong_losses(self):
        """A lazy segment may lose any page to a writer's crash, but none unless a node has died."""
        lost = self.finish()
        if not self.run.strict_saves and any(process.returncode for _, process in self.workers):
            return {}
        return {loss: count for loss, count in lost.items() if loss[1] not in ("in_use", "blank")}

    def await_moving_head(self):
        def head():
            objects = ask(self.run.cluster, self.run.witness(), "objects")["objects"]
            return next(one["chain"][0] for one in objects if (one["space"], one["key"]) == (self.name, COUNTERS_KEY))

        first = head()
        wait_for("a head to move", lambda: head() != first)


def end(run, **expected):
    """The jobs' segments have been removed, so their lost pages must leave the status."""
    wait_for("the frees", lambda: all("shmid" in lost for lost in run.pages_of_every_shard()["lost"]))
    run.verdict(**expected)


def play_rounds(run, draw):
    """A lost page stays lost, so each fault meets two new jobs."""
    for number in range(ROUNDS):
        jobs = [Job(run, f"calls{number}", THIN, ["stencil", "call", "unlock", "look"])]
        if number == 0:
            jobs[0].await_moving_head()
        jobs.append(Job(run, f"pages{number}", draw.choice((THICK, WIDE)), ["stencil", "lock", "pool"]))
        run.work(draw.uniform(0.5, 2))
        put_fault(run, draw)
        run.work(0.5)
        for job in jobs:
            assert not job.finish_and_count_wrong_losses()


def test_patterns_under_random_faults(scenario):
    run = scenario()
    play_rounds(run, random.Random(SEED))
    end(run)


@both_policies
def test_patterns_in_bad_weather(scenario, config):
    run = scenario(config=config)
    with Weather(run.cluster, "--delay-ms", 0.2, "--loss", 0.5, "--repeats", 2, "--late", 2):
        run.note("disturb", *run.up)
        play_rounds(run, random.Random(SEED + 1))
    end(run)


def test_patterns_when_another_user_has_taken_all_the_memory_that_it_may(scenario):
    run = scenario(config="memory_mb = 512\n[pages]\ncache_mb = 16\n")
    hog = ["setpriv", "--reuid=61001", BIN / "memory_hog", "fill", 1, 1 << 20, 1]
    assert run.cluster.run(0, hog).stdout.split()[1] == "SIGBUS"
    play_rounds(run, random.Random(SEED + 2))
    end(run)


def test_learnt_patterns_without_strict_saves(scenario):
    run = scenario(config=NO_STRICT_SAVES)
    draw = random.Random(SEED)
    for number in range(ROUNDS):
        job = Job(run, f"pages{number}", draw.choice((THIN, THICK, WIDE)), ["stencil", "lock", "pool"])
        run.work(draw.uniform(0.5, 2))
        put_fault(run, draw)
        run.work(0.5)
        assert not job.finish_and_count_wrong_losses()
    end(run)


def test_a_dead_waiter_takes_no_page(scenario):
    run = scenario()
    thin, thick = (Job(run, name, slab, ["stencil", "lock"]) for name, slab in (("thin", THIN), ("thick", THICK)))
    run.work()
    for job in thin, thick:
        job.steer("corner", 3, 1_000_000)
    run.crash(3)
    for job in thin, thick:
        job.steer("free")
    run.await_whole()
    for job in thin, thick:
        assert not {loss for loss in job.finish() if loss[1] != "blank"}
    end(run, killed=[3])
