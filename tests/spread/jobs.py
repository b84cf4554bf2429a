"""Runs jobs whose master and workers are pieces of Python."""

import contextlib
import json
import re
import subprocess
import textwrap
from pathlib import Path

import pytest
from localcluster import BareKernel, LocalCluster, run_checked

PRELUDE = """
import ctypes, os, signal, sys, time
from signal import *
libc = ctypes.CDLL(None, use_errno=True)
def say(*words): os.write(1, (" ".join(map(str, words)) + "\\n").encode())
def node(): return os.readlink("/proc/self/ns/pid")
def words(code): return ["./worker", "-ISc", os.environ["PRELUDE"] + "arrive()\\n" + code]
def arrive():
    with open(os.environ["PLACES"], "a") as file: file.write("away\\n" if node() != os.environ["HOME_NODE"] else "home\\n")
def start(code, prepare=lambda: None):
    if pid := os.fork(): return pid
    prepare()
    os.execv("./worker", words(code))
def start_ready(code, prepare=lambda: None):
    "The worker calls ready()."
    pthread_sigmask(SIG_BLOCK, [SIGRTMIN])
    pid = start(code, prepare)
    assert sigwaitinfo([SIGRTMIN]).si_pid == pid
    return pid
def ready(): os.kill(os.getppid(), SIGRTMIN)
def wait(pid, options=0): return os.waitpid(pid, options)[1]
def pipe(): return os.pipe2(0)
def read_all(file): return b"".join(iter(lambda: os.read(file, 65536), b""))
def semop(id, by, flags=0): assert libc.semop(id, (ctypes.c_short * 3)(0, by, flags), 1) == 0
def die_soon():
    assert libc.syscall(222, 1, (ctypes.c_int * 16)(0, 0, SIGKILL), ctypes.byref(timer := ctypes.c_int())) == 0
    assert libc.syscall(223, timer, 0, (ctypes.c_long * 4)(0, 0, 0, 100_000_000), None) == 0
def take(id):
    while libc.semop(id, (ctypes.c_short * 3)(0, -1, 0), 1): assert ctypes.get_errno() == 4
os.environ.setdefault("HOME_NODE", node())
os.environ.setdefault("PLACES", os.path.abspath("places"))
"""


def master(code):
    return ["env", f"PRELUDE={PRELUDE}", "/usr/bin/python3", "-ISc", PRELUDE + textwrap.dedent(code)]


def places(folder):
    """Where each worker since the last look has run."""
    found = (folder / "places").read_text().split()
    (folder / "places").unlink()
    return found


def agree(cluster, folder, code, *options):
    """The job prints the same spread as on the bare kernel."""
    with BareKernel() as kernel:
        expected = kernel.run(0, master(code)).stdout
    count = len(places(folder))
    done = cluster.job(master(code), *options)
    if not expected or done.stderr or places(folder) != ["away"] * count:
        pytest.fail(f"the job was not spread: {done.stderr}")
    assert done.stdout == expected, f"{done.stdout!r} is not {expected!r}"


def free_runners(cluster, folder):
    """A runner that waits for its own FUSE mount outlasts SIGKILL, unless its connection is aborted."""
    run_checked(["mount", "--mkdir", "-t", "fusectl", "none", folder / "connections"])
    try:
        for process in run_checked(["pgrep", "--lightweight", "--exact", "keyspan-spread"], check=False).stdout.split():
            with contextlib.suppress(OSError):
                if not Path(f"/proc/{process}/cwd").readlink().is_relative_to(cluster.directory): continue
                for info in Path(f"/proc/{process}/fdinfo").iterdir():
                    for number in re.findall(r"^fuse_connection:\s*(\d+)", info.read_text(), re.M):
                        (folder / "connections" / number / "abort").write_text("1")
    finally:
        run_checked(["umount", folder / "connections"])


class SpreadCluster(LocalCluster):
    def command(self, node, program):
        """`node` may be a list: a node, and options of `keyspan run`."""
        node, *options = node if isinstance(node, list) else [node]
        keyspan, run, *rest = super().command(node, program)
        return [keyspan, run, *map(str, options), *rest]

    def job(self, program, *options, nodes="node[1-3]", **how):
        if "input" not in how:
            how.setdefault("stdin", subprocess.DEVNULL)
        return self.run([0, "--spread", "worker", *(["--nodes", nodes] if nodes else []), *options], program, **how)

    def start_job(self, program, *options):
        return self.start([0, "--spread", "worker", *options], program, stdin=subprocess.DEVNULL,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def processes(self, *options, node=0):
        return json.loads(self.keyspan("ps", "--node", node, "--json", *options).stdout)


def build(source, options="", name="worker", language="c"):
    """Makes a program of that name, in place of any that is there."""
    Path(name).unlink(missing_ok=True)
    compiler = "gcc -w -D_GNU_SOURCE" if language == "c" else "gfortran"
    run_checked(f"{compiler} -x {language} - -o {name} {options}".split(), input=textwrap.dedent(source))


def build_32_bit(body):
    """Makes ./narrow, which runs those statements of C."""
    source = f'#include "{Path(__file__).with_name("call32.h")}"\nvoid _start(void) {{ {body}; call(kExit, 0, 0, 0, 0, 0); }}'
    build(source, "-m32 -nostdlib -static -fno-pie -fno-stack-protector", "narrow")
