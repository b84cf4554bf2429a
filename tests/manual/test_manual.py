"""The manual's links lead somewhere, and it names everything that a user can set, run or watch."""

import os
import re
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
KEYSPAN = Path(os.environ.get("KEYSPAN_BUILD", ROOT / "build")) / "bin/keyspan"
FOLDERS = ["bench", "docs", "examples", "journal", "packaging", "src", "tests", "tools"]
PAGES = [*ROOT.glob("*.md"), *(page for folder in FOLDERS for page in (ROOT / folder).rglob("*.md"))]


def links(page):
    prose = re.sub(r"`[^`\n]*`|^    .*", "", page.read_text(), flags=re.MULTILINE)
    return [link for link in re.findall(r"\]\(([^)\s]+)\)", prose) if "://" not in link]


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def leads_somewhere(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in anchors(target))


def unmentioned(names, file):
    text = (ROOT / file).read_text().replace("\\-", "-").replace("\\fB", " ")
    return [name for name in names if not re.search(rf"\b{re.escape(name)}\b", text)]


def subcommands(*command):
    shown = subprocess.check_output([KEYSPAN, *command, "--help"], text=True)
    return re.findall(r"^  ([a-z-]+) ", shown.partition("Subcommands:")[2], re.MULTILINE)


def test_links_lead_somewhere():
    found = [(page, link) for page in PAGES for link in links(page)]
    assert len(found) > 100
    assert [f"{page.relative_to(ROOT)}: {link}" for page, link in found if not leads_somewhere(page, link)] == []


def test_pages_that_the_code_names_exist():
    sources = [file for folder in FOLDERS for file in (ROOT / folder).rglob("*") if file.is_file()]
    named = {name for file in sources for name in re.findall(rb"\b(?:docs|journal)/[\w./-]+\.md", file.read_bytes())}
    assert named
    assert [name for name in sorted(named) if not (ROOT / name.decode()).exists()] == []


@pytest.mark.parametrize("index, folder", [("README.md", "docs"), ("journal/README.md", "journal")])
def test_the_index_lists_every_page(index, folder):
    listed = {(ROOT / index).parent / link.partition("#")[0] for link in links(ROOT / index)} | {ROOT / index}
    assert [page.name for page in (ROOT / folder).rglob("*.md") if page not in listed] == []


def test_each_known_issue_has_a_test_and_each_expected_failure_is_a_known_issue():
    pages = (ROOT / "README.md").read_text().partition("\n## Known issues\n")[2] + (ROOT / "docs/known-issues.md").read_text()
    listed = sorted(re.findall(r"^\| `([a-z0-9-]+)`", pages, re.MULTILINE))
    tests = "".join(file.read_text() for file in (ROOT / "tests").rglob("*.py"))
    assert listed and listed == sorted(set(re.findall(r'(?:"known issue: |@known\(")([a-z0-9-]+)"', tests)))


def test_the_table_of_functions_has_the_shims_exports():
    symbols = subprocess.check_output(["nm", "--dynamic", "--defined-only", KEYSPAN.parents[1] / "lib/libkeyspan.so"], text=True)
    exported = re.findall(r" T (?!keyspan_)(\w+)", symbols)
    plain = {re.sub(r"^__|_2$|_chk$|64v?|x(?=stat)", "", name) for name in exported}
    rows = re.findall(r"^\| (?:served|partly served|refused) \| (.*?) \|", (ROOT / "docs/functions.md").read_text(), re.MULTILINE)
    assert len(plain) > 100 and sorted(re.findall(r"\w+", " ".join(rows))) == sorted(plain)


def test_the_chart_is_drawn_from_its_figures():
    drawn = subprocess.check_output([ROOT / "bench/scaling", "draw"], input=(ROOT / "docs/scaling.txt").read_bytes())
    assert drawn == (ROOT / "docs/scaling.svg").read_bytes()


def test_every_command_is_documented():
    commands = subcommands()
    assert len(commands) > 10
    assert unmentioned(commands, "docs/operate.md") == []
    nested = [name for command in commands for name in subcommands(command)]
    assert unmentioned(commands + nested, "packaging/man/keyspan.1") == []


def test_every_setting_is_documented():
    keys = re.findall(r'^      \{"([a-z_.]+)",', (ROOT / "src/host/agent/config.cpp").read_text(), re.MULTILINE)
    limits = (ROOT / "src/core/sysv/keyspaces/space_settings.h").read_text()
    keys += [f"limits.{name}" for name in re.findall(r'^    \{"([a-z]+)", &Limits', limits, re.MULTILINE)]
    assert len(keys) > 25
    assert unmentioned(keys, "packaging/man/keyspan.toml.5") == []
    assert unmentioned([key.removeprefix("limits.") for key in keys], "docs/operate.md") == []


def test_every_metric_is_documented():
    source = (ROOT / "src/host/agent/activity.cpp").read_text().rpartition('{"counters",')[2]
    counters, gauges = (re.findall(r'\{"(\w+)",', part) for part in source.split('{"gauges",'))
    assert len(counters) > 10 and len(gauges) > 10
    assert unmentioned([f"{name}_total" for name in counters] + gauges, "packaging/man/keyspand.8") == []


def test_source_paths_in_the_architecture_exist():
    named = re.findall(r"`((?:core|host)/[\w./]+)`", (ROOT / "docs/architecture.md").read_text())
    assert len(named) > 30
    assert [name for name in named if not any((ROOT / "src" / (name + end)).exists() for end in ["", ".h", ".cpp"])] == []
