"""Runs one scenario on one target."""

import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from agents import AgentMeter, remote_keys
from imaging_job import ImagingJob
from localcluster import BIN, BareKernel, CommandFailed, LocalCluster, Machines, Word
from peer import start_peer
from scenarios import Scenario, Target

Figures = dict[str, float]

# As in hot.cpp.
HOT_PAGES = 4
HOT_WARM_UP = 0.5


@dataclass(frozen=True)
class Settings:
    seconds: float
    multiplier: float
    megabytes: int
    seed: int
    peer: str
    up_options: list[str]
    timeout: float
    binaries: Path = BIN  # Of the benchmarks' own programs.


@dataclass(frozen=True)
class Measurement:
    figures: Figures
    answer: str = ""  # Must be the same on every target.


def _machines(scenario: Scenario, target: Target, settings: Settings, folder: Path) -> Machines:
    if target != "keyspan":
        return BareKernel()
    if scenario.cached_share is None:
        return LocalCluster(scenario.nodes, settings.up_options)
    config = folder / "capped.toml"
    config.write_text(f"[pages]\ncache_mb = {max(16, round(settings.megabytes * scenario.cached_share))}\n")
    return LocalCluster(scenario.nodes, [*settings.up_options, f"--config={config}"])


def measure(scenario: Scenario, target: Target, shards: int, settings: Settings) -> Measurement:
    with (
        tempfile.TemporaryDirectory(prefix="keyspan-bench-") as name,
        _machines(scenario, target, settings, Path(name)) as machines,
    ):
        return measure_on(machines, scenario, target, shards, settings, Path(name))


def measure_on(
    machines: Machines, scenario: Scenario, target: Target, shards: int, settings: Settings, folder: Path
) -> Measurement:
    if scenario.program == "imaging":
        return _imaging(machines, scenario, settings, folder)
    if scenario.program == "launch":
        return _launch(machines)
    if scenario.program == "static":
        return _static(machines)
    if scenario.program == "idle":
        return _idle(machines, settings)
    program = scenario.program if target == "keyspan" else scenario.reference_program or scenario.program
    options: list[Word] = [program]
    # Three nodes, as in a quick run, leave two callers no remote chain.
    if isinstance(machines, LocalCluster) and scenario.remote_home and scenario.nodes >= 2 * scenario.processes + 4:
        kind, count = ("set", scenario.sets) if program.endswith("semop") else ("queue", scenario.queues)
        keys = remote_keys(machines, scenario.processes, kind, count, settings.seed, scenario.receiver_seat)
        options += ["--keys", *keys]
    if target == "peer":
        options += ["--peer-ports", *start_peer(machines, settings.peer, shards, folder)]
    figures = _sysv_bench(machines, scenario, settings, [*options, *scenario.options])
    if scenario.program == "hot" and isinstance(machines, LocalCluster):
        figures["moves_a_page_a_second"] = _page_moves(machines) / HOT_PAGES / (settings.seconds + HOT_WARM_UP)
    return Measurement(figures)


def _page_moves(cluster: LocalCluster) -> int:
    nodes = cluster.ask_agent(0, "roll-call")
    return sum(node["counters"]["page_moves"] for node in nodes.values())


def _idle(machines: Machines, settings: Settings) -> Measurement:
    if not isinstance(machines, LocalCluster):
        raise CommandFailed("only Keyspan has agents")
    meter = AgentMeter(machines)
    time.sleep(settings.seconds)  # Start-up is not idleness.
    start = time.time()
    meter.sample()
    time.sleep(settings.seconds)
    meter.sample()
    return Measurement(meter.figures(start, time.time() - start))


def _launch(machines: Machines) -> Measurement:
    times = []
    for i in range(30):
        began = time.monotonic()
        machines.run(i % machines.nodes, ["true"])
        times.append(1000 * (time.monotonic() - began))
    return Measurement({"launch_p50_ms": statistics.median(times), "launch_max_ms": max(times)})


def _static(machines: Machines) -> Measurement:
    figures: Figures = {}
    for linking in ["dynamic", "static"]:
        times = json.loads(machines.run(0, [BIN / f"calls-{linking}"]).stdout)
        figures |= {f"{linking}_{name}": value for name, value in times.items()}
    return Measurement(figures)


def _imaging(machines: Machines, scenario: Scenario, settings: Settings, folder: Path) -> Measurement:
    workers = scenario.processes or len(os.sched_getaffinity(0))
    # A trace takes about a millisecond, so the default of 5 seconds gives about 30 s of work.
    receivers = max(1, round(160 * settings.seconds))
    job = ImagingJob(workers=workers, model_mb=settings.megabytes, shots=16 * workers, receivers=receivers)
    job.write_model(folder)
    result = job.run(machines, folder, timeout=settings.timeout)
    return Measurement({"total_s": result.total_s, "without_load_s": result.without_load_s}, result.image_sha256)


def _sysv_bench(machines: Machines, scenario: Scenario, settings: Settings, options: list[Word]) -> Figures:
    processes = 1 if options[0] == "tcp" else scenario.processes
    command = [
        settings.binaries / "sysv-bench",
        *options,
        f"--nodes={machines.nodes}",
        f"--processes={processes}",
        f"--sets={scenario.sets}",
        f"--queues={scenario.queues}",
        f"--workers={scenario.workers}",
        f"--seconds={settings.seconds}",
        f"--multiplier={settings.multiplier}",
        f"--megabytes={settings.megabytes}",
        f"--seed={settings.seed}",
    ]
    meter = AgentMeter(machines) if isinstance(machines, LocalCluster) else None
    with tempfile.TemporaryFile() as output:
        nodes = [
            machines.start(node, [*command, f"--node={node}"], stdin=subprocess.DEVNULL, stdout=output)
            for node in range(min(machines.nodes, processes))
        ]
        _await_success(nodes, time.monotonic() + settings.seconds + settings.timeout, meter.sample if meter else None)
        output.seek(0)
        figures: Figures = json.load(output)["figures"]
    start = figures.pop("start_wall_s", None)
    figures |= meter.figures(start, settings.seconds) if meter and start else {}
    if {"program_cpu_us", "agent_cpu_mean_percent"} <= figures.keys():
        agents_us = 1e4 * figures["agent_cpu_mean_percent"] * machines.nodes / figures["calls_per_s"]
        figures["call_cpu_us"] = figures["program_cpu_us"] + agents_us
    return figures


def _await_success(nodes: list[subprocess.Popen[str]], deadline: float, meanwhile: Callable[[], None] | None) -> None:
    """Fails as soon as any node does, since the others would wait for it for ever."""
    while time.monotonic() < deadline:
        statuses = [node.poll() for node in nodes]
        if any(statuses):
            raise CommandFailed(f"sysv-bench failed on nodes {[i for i, s in enumerate(statuses) if s]}")
        if None not in statuses:
            return
        if meanwhile:
            meanwhile()
        time.sleep(0.1)
    raise TimeoutError("sysv-bench ran out of time")
