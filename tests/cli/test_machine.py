"""What a program keeps of its machine, and what `keyspan` must not take from its caller."""

import ctypes
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import *

CLONE_NEWIPC = 0x8000000
QUEUE_LIMITS = {"msg_max": 1000, "msg_default": 20, "msgsize_max": 65536, "msgsize_default": 512, "queues_max": 3}


def on_a_machine_of_its_own(folder, test):
    """Gives `test` a node, on a thread whose IPC namespace has unusual limits for POSIX queues."""
    def run():
        assert ctypes.CDLL(None).unshare(CLONE_NEWIPC) == 0
        for name, value in QUEUE_LIMITS.items():
            Path("/proc/sys/fs/mqueue", name).write_text(str(value))
        with LoneNode(folder / "run") as node:
            return test(node)

    with ThreadPoolExecutor(1) as thread:
        return thread.submit(run).result()


def test_posix_queues_have_the_machines_limits(folder):
    show = ["cat", *(f"/proc/sys/fs/mqueue/{name}" for name in QUEUE_LIMITS)]
    shown = on_a_machine_of_its_own(folder, lambda node: node.run(0, show).stdout)
    assert [int(word) for word in shown.split()] == list(QUEUE_LIMITS.values())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: posix-queues-not-the-machines")
def test_a_posix_queue_is_shared_with_the_machines_other_processes(folder):
    def opener(flags):
        return ["/usr/bin/python3", "-c", f"import ctypes; print(ctypes.CDLL(None).mq_open(b'/queue', {flags}, 0o600, None) >= 0)"]

    def open_outside_and_inside(node):
        run_checked(opener(os.O_CREAT))
        return node.run(0, opener(0)).stdout

    assert on_a_machine_of_its_own(folder, open_outside_and_inside) == "True\n"


@pytest.fixture
def suites_environment(tmp_path):
    """A suite's own runtime, too old for anything of Keyspan's, comes first in the search for libraries."""
    for name in ["libstdc++.so.6", "libgcc_s.so.1", "libfmt.so.9"]:
        run_checked(["gcc", "-shared", "-x", "c", "-", "-o", tmp_path / name], input="int old;")
    return os.environ | {"LD_LIBRARY_PATH": str(tmp_path)}


def test_a_program_starts_beside_its_suites_old_libraries(node, suites_environment):
    shown = node.run(0, ["printenv", "LD_LIBRARY_PATH"], env=suites_environment).stdout
    assert shown == suites_environment["LD_LIBRARY_PATH"] + "\n"


@pytest.mark.parametrize("command", ["keyspand --help", "keyspan doctor --help", "keyspan profile --help"])
def test_so_do_the_other_commands(suites_environment, command):
    program, *arguments = command.split()
    run_checked([BIN / program, *arguments], env=suites_environment)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: newer-preload-stops-run")
def test_a_preloaded_tool_may_need_its_suites_newer_runtime(node, tmp_path):
    runtime, tool = tmp_path / "libstdc++.so.6", tmp_path / "tool.so"
    (tmp_path / "versions").write_text("GLIBCXX_9.9 { newer; };")
    build = ["gcc", "-shared", "-fPIC", "-x", "c", "-", "-x", "none", "-o"]
    run_checked([*build, runtime, f"-Wl,-soname,{runtime.name},--version-script,{tmp_path}/versions"], input="int newer;")
    run_checked([*build, tool, runtime], input="extern int newer; int use(void) { return newer; }")
    environment = os.environ | {"LD_LIBRARY_PATH": str(tmp_path), "LD_PRELOAD": str(tool)}
    run_checked(["true"], env=environment)
    assert node.run(0, ["true"], env=environment, check=False).returncode == 0
