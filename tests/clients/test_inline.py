"""System calls that a shared library or generated code makes by itself."""

import errno
import select
import subprocess
from pathlib import Path

import pytest
from localcluster import BIN, eventually
from support import program_of

FOLDER = BIN.parent / "tests/clients"
LIBRARY = FOLDER / "libinline_calls.so"
DEBUGGER = ["gdb", "-q", "-nx", "-batch-silent", "-return-child-result", "-ex", "run", "--args"]

# The program, and the commands after which it has a segment and some code that makes calls.
PLACES = {
    "linked": ("inliner-linked", ["attach"]),
    "loaded-before": ("inliner", [f"load {LIBRARY}", "attach"]),
    "loaded-after": ("inliner", ["attach", f"load {LIBRARY}"]),
    "loaded-later": ("inliner", ["attach", "load libgomp.so.1", f"load {LIBRARY}"]),
    **{
        f"{how}-{when}": (program, commands)
        for how in ["writable", "sealed", "two-views", "reserved", "reused"]
        for when, program, commands in [
            ("before", "inliner", [f"generate {how}", "attach"]),
            ("after", "inliner", ["attach", f"generate {how}"]),
            ("static", "inliner-static", ["attach", f"generate {how}"]),
        ]
    },
}
everywhere = pytest.mark.parametrize("place", PLACES)


class Inliner:
    def __init__(self, cluster, node, key, program="inliner", commands=(), under=()):
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        self.runner = cluster.start(node, [*under, FOLDER / program, key], **pipes)
        assert [self.ask(command) for command in commands] == [0] * len(commands)

    def send(self, command):
        print(command, file=self.runner.stdin, flush=True)

    def answer(self):
        assert select.select([self.runner.stdout], [], [], 30)[0], "no answer"
        return int(self.runner.stdout.readline())

    def ask(self, command):
        self.send(command)
        return self.answer()

    def proc(self, name):
        return Path(f"/proc/{program_of(self.runner)}/{name}").read_text()

    def is_traced(self):
        return "TracerPid:\t0\n" not in self.proc("status")

    def end(self):
        errors = self.runner.communicate("", timeout=60)[1]
        return self.runner.returncode, errors


@everywhere
@pytest.mark.parametrize("call", ["mprotect", "mlock", "madvise"])
def test_a_split_is_counted_when_the_call_returns(cluster, key, place, call):
    caller, observer = Inliner(cluster, 0, key, *PLACES[place]), Inliner(cluster, 1, key)
    assert [observer.ask("attachments"), caller.ask(call), observer.ask("attachments")] == [1, 0, 3]
    assert caller.end() == observer.end() == (0, "")


@everywhere
def test_a_wake_reaches_another_node(cluster, key, place):
    caller, sleeper = Inliner(cluster, 0, key, *PLACES[place]), Inliner(cluster, 1, key, commands=["attach"])
    sleeper.send("sleep")
    eventually(lambda: "futex" in sleeper.proc("wchan"))
    assert [caller.ask("wake"), sleeper.answer(), caller.ask("wake")] == [1, 0, 0]
    assert caller.end() == sleeper.end() == (0, "")


@pytest.mark.parametrize(
    "program, commands",
    [
        ("inliner", [f"load {name}" for name in ["libgomp.so.1", "libstdc++.so.6", "libcrypto.so.3"]]),
        ("inliner", ["generate writable", "generate two-views", "generate reserved"]),
        ("inliner-whole", []),  # its stack is executable
    ],
    ids=["libraries", "compiler", "stack"],
)
def test_ordinary_code_is_not_traced(cluster, key, program, commands):
    for order in (["attach", *commands], [*commands, "attach"]):
        assert not Inliner(cluster, 0, key, program, order).is_traced()


def test_a_program_without_segments_is_not_traced(cluster, key):
    assert not Inliner(cluster, 0, key, "inliner-linked", ["elsewhere", "value"]).is_traced()


def test_under_a_debugger_an_inline_call_on_a_segment_is_refused(cluster, key):
    caller = Inliner(cluster, 0, key, "inliner-whole", ["attach", "load libgomp.so.1", "elsewhere"], DEBUGGER)
    assert [caller.ask(call) for call in ["mprotect", "wake", "attachments"]] == [-errno.ENOSYS, -errno.ENOSYS, 1]
    status, errors = caller.end()
    assert status == 0 and "under a debugger" in errors


@pytest.mark.parametrize("place", ["linked", "loaded-after"])
def test_under_a_debugger_a_library_with_such_calls_is_named(cluster, key, place):
    program, commands = PLACES[place]
    caller = Inliner(cluster, 0, key, program, commands[:-1], DEBUGGER)
    caller.send(commands[-1])
    status, errors = caller.end()
    assert status == 125 and LIBRARY.name in errors and "under a debugger" in errors


def test_under_a_debugger_a_kill_that_cannot_arrive_says_so(cluster, key):
    for node in (0, 1):
        target, caller = Inliner(cluster, node, key), Inliner(cluster, 0, key, "inliner-whole", under=DEBUGGER)
        result = caller.ask(f"kill {target.ask('pid')}")
        assert (result, "only this node's" in caller.end()[1]) == ((-errno.ESRCH, True) if node else (0, False))


def test_a_handler_does_not_inherit_the_shims_pass(cluster, key):
    assert Inliner(cluster, 0, key, "inliner-whole").ask("handler") == 0


def test_a_static_program_forks_as_its_threads_make_their_first_calls(cluster, key):
    caller = Inliner(cluster, 0, key, "inliner-static")
    caller.send("forks")
    assert caller.runner.communicate("", timeout=300) == ("0\n", "")
