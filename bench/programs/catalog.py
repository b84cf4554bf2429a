"""The programs, their command lines, and the options that both drivers share."""

import argparse
import zlib
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent


@dataclass(frozen=True)
class Program:
    name: str
    command: str  # The binary, and its variant after a space.
    twin: str = ""  # The same for its message-passing twin.
    pair: tuple[int, int] | None = None  # For a small case, the nodes of its only two ranks.
    against: str = ""  # A program that it is also compared with.
    per_node: int = 0  # Ranks on each node, if it does not follow --ranks-per-node.


def stencil(dimensions: str, idiom: str) -> Program:
    return Program(f"stencil{dimensions}-{idiom}", f"stencil {dimensions}-{idiom}", f"stencil_tcp {dimensions}")


IRREGULAR = [Program(name, name) for name in ("bricks", "evolution", "horizon", "kriging", "one_way")]
PROCESSING = [Program(name, name) for name in ("binning", "decon_service", "eikonal", "statics", "triggers")]
SUITE = [
    *(stencil("2d", idiom) for idiom in ("master", "gates", "zero", "turnstile", "neighbours")),
    *(stencil("3d", idiom) for idiom in ("zero", "neighbours")),
    Program("stencil-fortran", "stencil_fortran"),
    Program("farm", "farm", "farm_tcp"),
    Program("pipeline", "pipeline", "pipeline_tcp"),
    *(Program(name, name) for name in ("transpose", "inversion", "table", "ring")),
    *IRREGULAR,
    *PROCESSING,
]
SMALL = [
    Program("slab", "slab own-calls", pair=(0, 0)),
    Program("sweeps-alone", "slab no-calls", pair=(0, 0)),
    Program("sweeps-beside-calls", "slab others-calls", pair=(0, 0), against="sweeps-alone"),
    Program("reads-in-order", "first_reads in-order", pair=(0, 1)),
    Program("reads-at-random", "first_reads random", pair=(0, 1), against="reads-in-order"),
    Program("ping-pong", "ping_pong", pair=(0, 1)),
]
SCATTER = [
    Program("scatter-alone", "scatter alone", pair=(0, 0)),
    Program("scatter-beside-calls", "scatter beside-calls", pair=(0, 0), against="scatter-alone"),
    Program("scatter-reporting", "scatter reporting", pair=(0, 0), against="scatter-alone"),
]
CONTENDED = ("contended-lock", "contended-plain-lock", "contended-section")
CALLS = [
    *(Program(f"calls-{row}", f"calls {row}") for row in ("master", "full-queue")),
    *(Program(f"calls-{row}", f"calls {row}", pair=(0, 1)) for row in ("request", "lock", "lock-write", "lock-section")),
    *(Program(f"calls-{row}", f"calls {row}", per_node=1) for row in CONTENDED),
    Program("calls-barrier", "calls barrier"),
    *(Program(f"calls-barrier-{row}", f"calls barrier-{row}") for row in ("zero", "neighbours", "gates", "turnstile")),
    *(Program(f"calls-{row}", f"calls {row}") for row in ("create", "create-private", "set-up", "open")),
]
CONTENTION = [Program(f"contention-{case}", f"contention {case}") for case in ("record", "locks", "mixed")]
SCRATCH = [Program(f"scratch-{layout}", f"scratch {layout}") for layout in ("aligned", "packed")]
HELD_OUT = [Program(source.stem, source.stem) for source in sorted(HERE.glob("held_out/*.[cf]*"))]
EVERY = SUITE + SMALL + HELD_OUT
SETS = {
    "suite": SUITE,
    "irregular": IRREGULAR,
    "processing": PROCESSING,
    "small": SMALL + SCATTER,
    "all": SUITE + SMALL + SCATTER + SCRATCH + CONTENTION,
    "calls": CALLS,
}
TRIPS = Program("trips", "link_tcp trips", pair=(0, 1))
PAIRS = Program("pairs", "pairs_tcp", per_node=1)
STREAM = Program("stream", "link_tcp stream", pair=(0, 1))


def positive(text: str) -> int:
    if int(text) < 1:
        raise ValueError(text)
    return int(text)


def parse_options(parser: argparse.ArgumentParser) -> argparse.Namespace:
    """Adds the shared options and reads the command line. `programs` becomes a list of Program."""
    names = ", ".join([*SETS, *(program.name for program in SETS["all"])])
    add = parser.add_argument
    add("programs", nargs="*", default=[], help=f"sets, names, or the starts of names (default: suite): {names}")
    add("--held-out", action="store_true", help="choose from the held-out set instead (default: all of it)")
    add("--ranks-per-node", type=positive, default=6)
    add("--seed", type=int, default=1, help="draws the shapes and how ranks are dealt out")
    add("--size", type=float, default=1, help="multiplies each rank's data; 14 makes stencils of about 4 GB")
    add("--length", type=float, default=1, help="multiplies the number of steps; try 0.1 on a slow build")
    add("--deal", choices=["blocks", "turn"], help="how ranks are dealt out (default: half the programs each way)")
    add("--twins", action="store_true", help="also run the message-passing twins")
    add("--repeats", type=positive, default=3)
    add("--timeout", type=positive, default=180, help="seconds for each run")
    add("--config", type=Path, help="a TOML file of settings for every node")
    add("--binaries", type=Path, default=HERE.parent.parent / "build/bin/programs", help="the programs' folder")
    add("--json", type=Path, help="also write every run's figures to this file")
    options = parser.parse_intermixed_args()
    if options.held_out and not HELD_OUT:
        parser.error(f"{HERE}/held_out has no programs")
    sets = {"suite": HELD_OUT, "all": HELD_OUT} if options.held_out else SETS
    chosen: list[Program] = []
    for word in options.programs or ["suite"]:
        found = sets.get(word) or [program for program in sets["all"] + CALLS if program.name.startswith(word)]
        if not found:
            parser.error(f"no program's name starts with {word}")
        chosen += found
    options.programs = list(dict.fromkeys(chosen))
    if len({program in CALLS for program in chosen}) > 1:
        parser.error("the calls have a table of their own: run them apart from the programs")
    if not options.binaries.is_dir():
        parser.error(f"{options.binaries} is missing: build the target `programs`")
    return options


def first_key(row: Program, seed: int) -> int:
    """Each row of calls has its own, so that it does not find its shards where the last one left them."""
    return 0x59000000 + 10_000 * (seed % 1000 * len(CALLS) + CALLS.index(row))


def launches(
    program: Program, options: argparse.Namespace, nodes: int, per_node: int, *, twin: bool = False
) -> list[tuple[int, list[str]]]:
    """Each launch's node and command line. The first launch has rank 0."""
    places = list(range(nodes))
    if nodes > 1:
        per_node = program.per_node or per_node
    if program.pair:
        places, per_node = [place % nodes for place in program.pair], 1
    binary, *variant = (program.twin if twin else program.command).split()
    place = EVERY.index(program) if program in EVERY else 0
    words = [options.binaries.resolve() / binary, *(f"--variant={name}" for name in variant)]
    words += ["--nodes", len(places), "--ranks-per-node", per_node, "--size", options.size, "--length", options.length]
    words += ["--seed", zlib.crc32(f"{options.seed} {program.name}".encode())]
    words += ["--deal", options.deal or ("blocks", "turn")[(options.seed + place) % 2], "--pause"]
    if program in CALLS:
        words += ["--key", first_key(program, options.seed)]
    return [(node, [*map(str, words), "--node", str(index)]) for index, node in enumerate(places)]
