#!/usr/bin/python3
"""Shows that a checker can fail: plants one bug at a time in a copy of the tree, and runs the checker.

The checker must pass on the untouched copy and fail on each bug. By default it is the simulator. Any other
command runs in the copy, with KEYSPAN_BUILD set to the copy's build folder:

  planted_bugs.py --targets all --bugs no-claim -- tests/history/recording.py --nodes 5 --crash 3
"""

import argparse
import functools
import os
import re
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
SIMULATE = "build/bin/keyspan-sim --jobs 4 --stop-after 1"
SIMULATOR = ["sh", "-c", f"{SIMULATE} --seeds 1..2000 && {SIMULATE} --scenario all --seeds 1..5"]


@dataclass(frozen=True)
class Bug:
    right: str  # occurs exactly once in src/core, however it is spaced or wrapped
    wrong: str


BUGS = {
    "no-stored-result": Bug(
        "if (command.sequence <= session.applied) {",
        "if (command.sequence <= session.applied) { machine_->apply(origin, command.body, step);",
    ),
    "untraced-release": Bug(
        "outbox_.overtake(holding.space);",
        "static_cast<void>(outbox_);",
    ),
    "undo-applied-twice": Bug(
        "values_[number] + adjustment,",
        "values_[number] + adjustment * (undo.list ? 1 : 2),",
    ),
    "zero-offer-signs-unclaimed": Bug(
        "semaphores_.reserve_signature(op.number, chosen.offer.id.number);",
        "semaphores_.sign(op.number, chosen.call.from, chosen.call.subject.pid);",
    ),
    "unequal-takes-are-peers": Bug(
        "is_peer(ops, log);",
        "(is_peer(ops, log) || is_lone_take(ops));",
    ),
    "lapsed-peer-keeps-its-units": Bug(
        "if (entry.error == 0) semaphores_.revert(loser.call);",
        "if (entry.error == 0 && entry.peer == 0) semaphores_.revert(loser.call);",
    ),
    "lineup-trusts-wall-clocks": Bug("clocks_agree ? now - made.at", "clocks_agree || true ? now - made.at"),
    "convoy-loses-its-leader": Bug("line_up(*next, wait.blocked_at);", ""),
    "no-fence": Bug(
        "< contact.leased_at + lease + lease_margin(lease)",
        "< contact.leased_at + lease * 2 / 3",
    ),
    "no-claim": Bug(
        "deliveries_.push_back(delivery);",
        "deliveries_.push_back(delivery); waiting.stage = Stage::Claimed; commit(context);",
    ),
    "deposits-not-applied": Bug(
        "machine_->apply(origin, deposit.body, step);",
        "(void)step;",
    ),
    "answer-without-the-tails-receipt": Bug(
        "if (--found->receipts_missing > 0) return;",
        "if (!receipt.answer) return;",
    ),
    "receipt-before-the-offer": Bug(
        "notices_made(kept->origin) < kept->deposit.after",
        "false",
    ),
    "assured-behind-another-offer": Bug(
        "delivery.message != 0 && stands_apart(delivery);",
        "delivery.message != 0;",
    ),
    "head-goes-to-an-equal": Bug(
        "std::max<int64_t>(seen.scores[self_], 0)",
        "0",
    ),
    "head-goes-to-a-burst": Bug(
        "leads && node == seen.favourite &&",
        "leads &&",
    ),
    "head-moves-without-an-exchange": Bug(
        "publish_move(map, spare, wanted.chain);",
        "",
    ),
    "skipped-invalidation": Bug(
        "pages : pages | copies_beside(waiter.origin);",
        "pages : pages;",
    ),
    "ids-cross-spaces": Bug(
        "entry->object.header.space == call.subject.credentials.space",
        "entry->object.header.id >= 0",
    ),
    "removed-space-stays-open": Bug("closed_.add(spaces);", ""),
    "sweep-dies-with-keeper": Bug("sweeps_.take_back(node);", ""),
    "no-seal": Bug(
        "shard.epoch == epoch && shard.sealed_for == 0",
        "shard.epoch == epoch",
    ),
    "new-leader-forgets-leases": Bug(
        ".suspected_at = now,\n                       .leased_at = now,",
        ".suspected_at = now, .leased_at = kLongAgo,",
    ),
    "guess-takes-others-data": Bug(
        "? written_ : written_ - own->second", "? PageSet() : PageSet()"
    ),
    "lost-page-reads-stale": Bug("loan.lost = true;", "loan.pages = {};"),
    "remote-exec-leaves-copies": Bug(
        "if (waiter.purpose == Purpose::ExecToRead) return lent();",
        "if (waiter.thread) return lent();",
    ),
    "remote-exec-ignores-a-writer": Bug(
        "Purpose::ExecToRead) return lent();", "Purpose::ExecToRead) return {};"
    ),
    "push-ignores-a-writer": Bug(
        "due - claimed - lent() - lost()", "due - claimed - lost()"
    ),
    "patient-grant-leaves-copies": Bug(
        "gone - claimed - obstacles(waiter);", "gone - claimed - lent();"
    ),
    "no-save-before-release": Bug(
        "saving = parts.releaser.release(call, std::move(saved));",
        "parts.releaser.release(call, [] {});",
    ),
}


@functools.cache
def core_sources() -> dict[Path, str]:
    files = [file for pattern in ("*.cpp", "*.h") for file in (ROOT / "src/core").rglob(pattern)]
    return {file.relative_to(ROOT): file.read_text() for file in files if not file.stem.endswith("_test")}


def planted(name: str) -> tuple[Path, str]:
    """The file that the bug belongs in, and its text with the bug."""
    bug = BUGS[name]
    pattern = re.compile(r"\s*".join(map(re.escape, re.findall(r"\w+|\S", bug.right))))
    places = [(file, match) for file, text in core_sources().items() for match in pattern.finditer(text)]
    if len(places) != 1:
        sys.exit(f"{name} fits {len(places)} places in src/core; update it in {__file__}")
    file, match = places[0]
    return file, match.string[: match.start()] + bug.wrong + match.string[match.end() :]


def copy_tree(copy: Path) -> None:
    shutil.copytree(ROOT, copy, ignore=lambda folder, _: [".git", "build"] if Path(folder) == ROOT else [])
    subprocess.run(["cmake", "-S", ".", "-B", "build", "-G", "Ninja"], cwd=copy, check=True, stdout=subprocess.DEVNULL)


def judge(copy: Path, options: argparse.Namespace) -> tuple[bool, str]:
    """Builds the copy and runs the checker: whether it passed, and the line that says why not."""
    build = subprocess.run(
        ["ninja", "-C", "build", f"-j{options.jobs}", *options.targets], cwd=copy, capture_output=True, text=True
    )
    if build.returncode != 0:
        sys.exit(build.stdout)
    run = subprocess.run(
        options.command or SIMULATOR,
        cwd=copy,
        env=os.environ | {"KEYSPAN_BUILD": str(copy / "build")},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    lines = run.stdout.splitlines() or [""]
    return run.returncode == 0, next((line for line in lines if options.evidence in line), lines[-1])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bugs", nargs="+", choices=BUGS, default=list(BUGS), metavar="BUG", help=", ".join(BUGS))
    parser.add_argument("--targets", nargs="+", default=["keyspan-sim"], help="what to build")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="for the build")
    parser.add_argument("--evidence", default="FAILED", help="show the checker's first line that has this text")
    parser.add_argument("--dry-run", action="store_true", help="only check that each bug still fits the source")
    parser.add_argument("command", nargs="*", help="the checker")
    options = parser.parse_args()

    sources = {name: planted(name) for name in options.bugs}
    if options.dry_run:
        return 0
    with tempfile.TemporaryDirectory(prefix="keyspan-planted-") as folder:
        copy = Path(folder) / "tree"
        Path(folder).chmod(0o755)  # some checkers run programs as other users
        copy_tree(copy)
        passed, line = judge(copy, options)
        if not passed:
            sys.exit(f"the checker fails with no bug planted: {line}")
        missed = 0
        for name, (path, source) in sources.items():
            file = copy / path
            original = file.read_text()
            file.write_text(source)
            passed, line = judge(copy, options)
            file.write_text(original)
            print(f"{name}: {'MISSED' if passed else 'caught'}: {line}", flush=True)
            missed += passed
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
