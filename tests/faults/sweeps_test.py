"""Faults while nodes sweep through a segment, take turns at hot pages and read from a disk into pages."""

import random
import subprocess

import pytest
from conftest import NO_STRICT_SAVES
from random_test import SEED, STEPS, put_fault
from recording import BIN, PATIENCE, wait_for
from weather import Weather

# As in sweeper.cpp.
LOCK_PAGES = 4096
PAGES = 8 * LOCK_PAGES + 1024
FIELDS = 5
SEAT_FIELDS = 6

READER = 4  # this node's sweepers only read


class Sweepers:
    def __init__(self, run, roles, strict):
        self.run = run
        self.strict = strict
        self.roles = roles
        self.ledger = run.folder / "ledger"
        self.seats = []  # the node and process of each
        self._once("setup")
        run.on_start.append(self.start)

    def _command(self, role, pause=0):
        return [BIN / "faults-sweeper", self.ledger, len(self.seats), role, pause]

    def _once(self, role):
        done = self.run.cluster.run(self.run.witness(), self._command(role), check=False, timeout=PATIENCE)
        assert done.returncode == 0, done.stdout

    def _column(self, field, seats=False):
        words = memoryview(self.ledger.read_bytes()).cast("Q")
        return words[PAGES * FIELDS + field :: SEAT_FIELDS] if seats else words[field : PAGES * FIELDS : FIELDS]

    def start(self, node):
        for old_node, process in self.seats:
            if old_node == node:  # killing the recorder's programs spares these
                process.kill()
        for role, pause in {"scan": 0.05}.items() if node == READER else self.roles.items():
            with (self.run.folder / f"sweeper{len(self.seats)}.log").open("w") as log:
                process = self.run.cluster.start(node, self._command(role, pause), stdout=subprocess.PIPE, stderr=log)
            self.seats.append((node, process))

    def has_pinned_page(self):
        assert all(process.poll() is None for _, process in self.seats), "a sweeper has failed"
        firsts = set(self._column(0, seats=True)[: len(self.seats)]) - {0}
        return any(page["pinned"] and page["page"] in firsts for page in self.run.status()["pages"]["hot"])

    def has_proven_loop(self):
        return any(self._column(5, seats=True))

    def at_risk(self, seat):
        """The pages that guarantees.md lets this seat's death take, other than blank ones."""
        if self.strict:
            return range(*(self._column(field, seats=True)[seat] for field in range(2)))
        node, process = self.seats[seat]
        return range(PAGES) if node != READER and process.returncode else ()

    def verdict(self):
        """Returns the lost pages."""
        self.run.await_whole()
        living = [seat for seat, (_, process) in enumerate(self.seats) if process.poll() is None]
        wait_for("every sweeper to work", lambda: all(self._column(3, seats=True)[seat] for seat in living))
        for _, process in self.seats:
            process.terminate()
        assert not "".join(process.communicate(timeout=PATIENCE)[0] for _, process in self.seats)
        assert {self.seats[seat][0] for seat in living} == set(self.run.up)
        assert 1 not in [process.returncode for _, process in self.seats]
        assert not any(self.seats[seat][1].returncode for seat in living)
        before = self._column(3)
        self._once("audit")
        errors = self._column(3)
        ever_lost = {page for page in range(PAGES) if errors[page]}
        print(f"{sum(self._column(3, seats=True))} accesses, {len(ever_lost)} pages gave SIGBUS")
        lost_blank = self._column(4)
        blank = {page for page in ever_lost if self.strict and lost_blank[page]}
        assert not sorted(ever_lost.difference(blank, *map(self.at_risk, range(len(self.seats)))))
        return {page for page in ever_lost if errors[page] > before[page]}


ROLES = {
    "runs": {"update": 0.002, "scan": 0.05},
    "runs_past_the_cap": {"update": 0, "scan": 0},  # flat out, so that agents hand copies and drops to their workers
    "direct_reads": {"direct": 0.002, "update": 0.02},
    "forks": {"fork": 0.002, "scan": 0.01},
    "bursts": {"burst": 0},
    "spin_locks": {"spin": 0},
}


def begin(scenario, roles, strict=True):
    config = "[pages]\n" if strict else NO_STRICT_SAVES
    run = scenario(begin=False, config=config + ("cache_mb = 64\n" if roles == "runs_past_the_cap" else ""))
    sweepers = Sweepers(run, ROLES[roles], strict)
    run.begin()
    run.work()
    if roles == "spin_locks":
        wait_for("a pinned lock", sweepers.has_pinned_page, pause=0.1)
    return run, sweepers


def play_random_faults(run, sweepers):
    draw = random.Random(SEED)
    for _ in range(STEPS):
        put_fault(run, draw)
        run.work(draw.uniform(0, 1))
    run.verdict(lost_elsewhere=sweepers.verdict())


@pytest.mark.parametrize("roles", ROLES)
def test_sweeps_under_random_faults(scenario, roles):
    play_random_faults(*begin(scenario, roles))


@pytest.mark.parametrize("roles", ROLES)
def test_sweeps_without_strict_saves(scenario, roles):
    play_random_faults(*begin(scenario, roles, strict=False))


def test_proven_loops_under_random_faults(scenario):
    run = scenario(begin=False)
    sweepers = Sweepers(run, {"loop": 0.002, "scan": 0.05}, strict=True)
    run.begin()
    wait_for("a loop that rewrites its pages with few waits", sweepers.has_proven_loop)
    play_random_faults(run, sweepers)


def play_bad_weather(run, sweepers):
    with Weather(run.cluster, "--delay-ms", 0.1, "--loss", 0.5, "--repeats", 2, "--late", 2):
        run.note("disturb", *run.up)
        run.work(3)
        run.isolate(3, lambda: run.cluster.drill("cut", 3))
        run.heal()
        run.rejoin(3)
        run.work(2)
    run.await_whole()
    run.crash(READER)
    assert not sweepers.verdict()
    run.verdict(killed=[3, READER])


@pytest.mark.parametrize("roles", ROLES)
def test_sweeps_in_bad_weather_while_a_writer_is_cut_off_and_a_reader_crashes(scenario, roles):
    play_bad_weather(*begin(scenario, roles))


@pytest.mark.parametrize("roles", ROLES)
def test_sweeps_in_bad_weather_without_strict_saves(scenario, roles):
    play_bad_weather(*begin(scenario, roles, strict=False))
