"""What bench/run can measure, and what each measurement is compared with."""

from dataclasses import dataclass
from typing import Literal

Target = Literal["keyspan", "peer", "kernel"]


@dataclass(frozen=True)
class Scenario:
    about: str
    program: str  # A scenario of sysv-bench, "idle", "launch", "static" or "imaging".
    processes: int
    reference: Target
    nodes: int = 8
    sets: int = 2000
    queues: int = 300
    workers: int = 4
    reference_program: str | None = None  # What the bare kernel runs, if that differs.
    one_process_a_node: bool = False
    remote_home: bool = False  # No caller's node holds a copy of any object.
    receiver_seat: int | None = None  # Except that the last caller's node has this place in each chain.
    options: tuple[str, ...] = ()  # For sysv-bench.
    cached_share: float | None = None  # Of the segment, that fits in a node's page cache.

    def headline(self) -> str:
        """A pattern for the names of the figures that matter most."""
        if self.reference != "peer":
            return ""
        if self.program == "mix":
            return "(semop|msgsnd|msgrcv)_p|dropped|agent"
        return "_p50|_p99|cpu_us" if self.processes <= 2 else "_per_s"


SCENARIOS = {
    "semop": Scenario("latency of a 3-semaphore SEM_UNDO semop", "semop", 1, "peer", remote_home=True),
    "msgsnd": Scenario("latency of a 256-byte msgsnd and msgrcv", "messages", 1, "peer", remote_home=True),
    "msgsnd-head": Scenario(
        "the same, with each head on the caller's node", "messages", 1, "peer", remote_home=True, receiver_seat=0
    ),
    "semop-paced": Scenario("the same semop, with 1 ms between calls", "paced-semop", 1, "peer", remote_home=True),
    "msgsnd-paced": Scenario("the same messages, with 1 ms between calls", "paced-messages", 1, "peer", remote_home=True),
    "call-floor": Scenario(
        "a paced semop, against bare wake-ups and packets", "paced-semop", 1, "kernel", reference_program="call-floor", remote_home=True
    ),
    "handoff": Scenario("msgsnd to a blocked msgrcv on another node", "handoff", 2, "peer", remote_home=True),
    "handoff-safe": Scenario(
        "the same, with the peer made to replicate it", "handoff", 2, "peer", remote_home=True, options=("--safe-pops",)
    ),
    "handoff-head": Scenario(
        "a hand-off, with each head on the receiver's node", "handoff", 2, "peer", remote_home=True, receiver_seat=0
    ),
    "handoff-tail": Scenario(
        "a hand-off, with each tail on the receiver's node", "handoff", 2, "peer", remote_home=True, receiver_seat=-1
    ),
    "own-sets": Scenario("8 callers, each on its own sets", "semop", 8, "peer", options=("--own-objects",)),
    "own-queues": Scenario("8 callers, each on its own queues", "messages", 8, "peer", options=("--own-objects",)),
    "semop-64": Scenario("most semop/s, 64 processes", "semop", 64, "peer"),
    "semop-900": Scenario("most semop/s, 900 processes", "semop", 900, "peer"),
    "messages-64": Scenario("most messages/s, 64 processes", "messages", 64, "peer"),
    "messages-900": Scenario("most messages/s, 900 processes", "messages", 900, "peer"),
    "hot-set": Scenario("64 callers on one set", "semop", 64, "peer", sets=1),
    "hot-queue": Scenario("64 callers on one queue", "messages", 64, "peer", queues=1),
    "full-queue": Scenario("a paced msgsnd, alone and beside 200 senders at a full queue", "full-queue", 202, "kernel"),
    "mix": Scenario("the customer's load, open loop", "mix", 900, "peer", nodes=150),
    "requests": Scenario("the same load, with servers, real locks and page writes", "requests", 900, "kernel", nodes=150),
    "requests-no-writes": Scenario("the same without its page writes", "requests", 900, "kernel", nodes=150, options=("--no-writes",)),
    "requests-even": Scenario("the same with its writes, but no hot set", "requests", 900, "kernel", nodes=150, options=("--even-sets",)),
    "workers": Scenario("a job whose 8 processes each fork 500 workers", "workers", 8, "kernel", one_process_a_node=True, workers=500),
    "idle": Scenario("an idle agent's cost", "idle", 0, "keyspan", nodes=150),
    "create-race": Scenario("900 exclusive creates of one key", "create-race", 900, "kernel"),
    "open-storm": Scenario("900 processes each open or create 2,300 objects", "open-storm", 900, "kernel"),
    "open-existing": Scenario("900 processes each open 2,300 objects that exist", "open-existing", 900, "kernel"),
    "set-up-and-open": Scenario("one process creates and sets them up, and 900 open them", "set-up-and-open", 900, "kernel"),
    "attach-storm": Scenario("900 processes attach one segment", "attach-storm", 900, "kernel"),
    "listing": Scenario("ipcs and a SEM_STAT walk, of 2,300 objects", "listing", 8, "kernel"),
    "pages": Scenario("fill, read and rewrite a segment", "pages", 8, "kernel", one_process_a_node=True),
    "pages-capped": Scenario(
        "the same, four times as large as the page cache", "pages", 8, "kernel", one_process_a_node=True, cached_share=0.25
    ),
    "miss": Scenario("a random page miss, against a TCP round trip", "miss", 2, "kernel", reference_program="tcp"),
    "touched": Scenario("pages that a process has already touched", "touched", 1, "kernel"),
    "costs": Scenario("other calls, at one size and at ten times that", "costs", 1, "kernel", sets=30000),
    "sleepers": Scenario("waking 90 and 900 sleepers on one set", "sleepers", 901, "kernel"),
    "launch": Scenario("starting a program that does nothing", "launch", 1, "kernel"),
    "static": Scenario("calls of one program, linked dynamically and statically", "static", 1, "kernel"),
    "imaging": Scenario("the imaging job, with one worker a core", "imaging", 0, "kernel"),
}

_HOT_PATTERNS = {
    "counters": "progress counters side by side",
    "tickets": "atomic tickets",
    "spin-lock": "spin locks",
    "table": "status tables that everyone polls",
    "sums": "whole-page sums under a semaphore",
    "seqlock": "seqlocks",
}
_HOT_PACES = {
    "": ("1 ms apart", ()),
    "-apart": ("1 MB and 1 ms apart", ("--stride=256",)),
    "-20us": ("with 20 µs of computing between", ("--gap-us=20", "--busy")),
    "-100us": ("with 100 µs of computing between", ("--gap-us=100", "--busy")),
    "-flat": ("flat out", ("--gap-us=0",)),
    "-burst": ("flat out, 1,000 in a row", ("--gap-us=0", "--stay=1000")),
}
for _pattern, _what in _HOT_PATTERNS.items():
    for _suffix, (_pace, _options) in _HOT_PACES.items():
        SCENARIOS[f"hot-{_pattern}{_suffix}"] = Scenario(
            f"4 pages of {_what}, {_pace}", "hot", 33, "kernel", nodes=32, options=(f"--pattern={_pattern}", *_options)
        )
