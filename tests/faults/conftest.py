"""Gives each test a real local cluster under recorded load. See README.md."""

import json
import os
import shutil
import time
from contextlib import ExitStack

import pytest
from recording import BIN, LocalCluster, Recording, is_whole, leader, members, status_from, wait_for
from weather import Weather

LOAD = float(os.environ.get("KEYSPAN_FAULT_LOAD", "0.02"))
PAGE_LOAD = float(os.environ.get("KEYSPAN_FAULT_PAGE_LOAD", max(LOAD, 0.15)))
SAVE_MS = int(os.environ.get("KEYSPAN_FAULT_SAVE_MS", "3000"))  # 200 on a machine with cores to spare
WEATHER = os.environ.get("KEYSPAN_FAULT_WEATHER", "").split()  # options of faults-weather
HELPERS = "KEYSPAN_FAULT_HELPERS" in os.environ
SETS = max(24, round(2000 * min(LOAD, 1)) // 2)
PAGE_SPACING = 5  # as in the recorder
NO_STRICT_SAVES = "[pages]\nstrict_saves = false\n"
ALL_DEFAULTS = "# No setting, not even the wait for a lost page.\n"
FORCED_HELPERS = "force_helpers = true\n"
both_policies = pytest.mark.parametrize("config", ["", NO_STRICT_SAVES], ids=["strict", "not_strict"])


class Scenario(Recording):
    """A recording that knows which nodes should be up. Its faults wait for states, never for a set time."""

    def __init__(self, cluster, folder, holders, sleepers, page_load, check_options, overrides):
        workers = max(3, round(900 * LOAD / cluster.nodes))
        options = {"load": LOAD, "page_load": page_load, "sets": SETS, "workers": workers, "sleepers": sleepers}
        options |= overrides
        words = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        super().__init__(cluster, folder, words, holders)
        self.cluster = cluster
        self.sets = options["sets"]
        self.on_start = []  # each is called with a node as its load starts
        self.up = list(range(cluster.nodes))
        self.strict_saves = "--no-strict-saves" not in check_options
        self._check_options = check_options

    def start(self, *nodes):
        super().start(*nodes)
        for node in nodes:
            for also in self.on_start:
                also(node)

    def work(self, seconds=1.5):
        time.sleep(seconds)

    def witness(self, *but):
        return next(node for node in self.up if node not in but)

    def status(self, *not_from):
        return wait_for("a status", lambda: status_from(self.cluster, self.witness(*not_from)))

    def pages_of_every_shard(self):
        pages = self.status()["pages"]
        assert pages["silent_shards"] == 0
        return pages

    def leader(self):
        return leader(self.cluster, self.witness())

    def pid(self, node, process):
        return self.status()["local"][node][f"{process}_pid"]

    def incarnations(self):
        return {node: member["incarnation"] for node, member in members(self.status()).items()}

    def crash(self, node):
        with self.fault("crash", node):
            self.cluster.drill("crash", node)
        self.up.remove(node)

    def isolate(self, node, how, kind="isolate"):
        """Silences a node by calling `how`, and returns once the council has expelled it."""
        with self.fault(kind, node):
            how()
        self.up.remove(node)
        self.await_expulsion(node)

    def await_expulsion(self, *nodes):
        def expelled():
            found = members(self.status(*nodes))
            return all(node not in found or found[node]["state"] == "expelled" for node in nodes)

        wait_for(f"the expulsion of {nodes}", expelled)

    def restart(self, node, *options):
        self.note("disturb", node)
        self.cluster.drill("restart", node, *options)

    def heal(self):
        with self.fault("heal"):
            self.cluster.drill("heal")

    def rejoin(self, *nodes):
        """Waits for nodes whose programs have ended to serve again, and gives them load."""
        self.up = sorted({*self.up, *nodes})
        wait_for(f"the old programs of {nodes} to end", lambda: not any(map(self.runs, nodes)))
        self.await_whole()
        self.start(*nodes)

    def await_whole(self):
        wait_for(f"a whole cluster of {self.up}", lambda: is_whole(self.cluster, self.up), pause=0.1)
        self.note("calm")

    def await_voters(self):
        count = json.loads((self.cluster.directory / "cluster.json").read_text())["voters"]

        def voters():
            return [node for node, member in members(self.status()).items() if member["voter"]]

        wait_for(f"{count} live voters", lambda: len(found := voters()) == count and set(found) <= set(self.up))

    def verdict(self, killed=None, lost_pages=None, lost_elsewhere=()):
        """Ends the run. `killed` is the nodes that must, and alone may, have lost programs.

        `lost_elsewhere` is the pages of another segment that give SIGBUS.
        """
        self.await_whole()
        self.work()
        self.end(audit_on=self.witness())
        report = self.check(*self._check_options)
        print(report["text"])
        assert not report["violations"], "; ".join(report["violations"])
        assert report["semops_per_s"] > 0 and report["messages_per_s"] > 0
        if killed is not None:
            assert report["nodes_that_lost_programs"] == sorted(killed)
        named = [
            page
            for lost in self.pages_of_every_shard()["lost"]
            for page in range(lost["first_page"], lost["first_page"] + lost["pages"])
        ]
        lost_here = [page * PAGE_SPACING for page in report["pages_lost_at_the_end"]]
        assert sorted(named) == sorted([*lost_here, *lost_elsewhere])
        if lost_pages is not None:
            assert len(named) == lost_pages
        return report


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    failed = (yield).get_result().failed
    item.failed = failed or getattr(item, "failed", False)


@pytest.fixture
def make_cluster(request, tmp_path):
    """Keeps the logs and records of a failed test in build/faults."""
    clusters = []

    def make(nodes=5, config="", kind=LocalCluster):
        if config != ALL_DEFAULTS and "lost_wait_ms" not in config:
            # A short wait, so that accesses both outlast some losses and end in SIGBUS.
            config += ("" if "[pages]" in config else "\n[pages]\n") + "lost_wait_ms = 1000\n"
        if HELPERS and FORCED_HELPERS not in config:
            config = FORCED_HELPERS + config
        (tmp_path / "config.toml").write_text(config)
        clusters.append(stack.enter_context(kind(nodes, ["--config", tmp_path / "config.toml"])))
        if WEATHER:
            stack.enter_context(Weather(clusters[-1], *WEATHER))
        return clusters[-1]

    with ExitStack() as stack:
        yield make
        if request.node.failed:
            kept = BIN.parent / "faults" / request.node.name
            shutil.rmtree(kept, ignore_errors=True)
            shutil.copytree(tmp_path, kept)
            for cluster in clusters:
                (kept / "status.json").write_text(cluster.keyspan("status", "--json", check=False).stdout)
                for log in cluster.directory.glob("node*/log"):
                    shutil.copy(log, kept / f"{log.parent.name}.log")
            print(f"logs and records are in {kept}")
    shutil.rmtree(tmp_path)


@pytest.fixture
def scenario(make_cluster, tmp_path):
    """By default every node holds a gate and spins on a mapped page, and the load is running.

    `overrides` are options of history-record.
    """

    def make(nodes=5, config="", holders=None, sleepers=2, page_load=PAGE_LOAD, begin=True, **overrides):
        # Generous bounds: how soon a page is saved or a sleeper woken is for bench/failover to say.
        check_options = ["--save-ms", SAVE_MS, "--wake-ms", 10000]
        if "strict_saves = false" in config:
            check_options.append("--no-strict-saves")
        cluster = make_cluster(nodes, config)
        holders = range(nodes) if holders is None else holders
        made = Scenario(cluster, tmp_path, holders, sleepers, page_load, check_options, overrides)
        if begin:
            made.begin()
            made.work()
        return made

    return make
