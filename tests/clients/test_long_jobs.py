"""One tracer serves a whole job, for much longer than any of its processes lives."""

import os
import re
import subprocess
import sys
from pathlib import Path

from localcluster import BIN, ROOT, run_checked
from support import program_of

CLIENTS = BIN.parent / "tests/clients"

# Runs in a pid namespace of its own, in which it can make the machine's pids come round at once.
REUSE = """
import subprocess, sys
from pathlib import Path
from localcluster import LocalCluster

last_pid = Path("/proc/sys/kernel/ns_last_pid")
with LocalCluster(nodes=1) as cluster:
    first = int(last_pid.read_text())
    spawner = cluster.start(0, [sys.argv[1]], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert spawner.stdout.readline() == "rewind\\n"
    used = int(last_pid.read_text()) - first
    last_pid.write_text(str(first))
    spawner.communicate(f"{min(used, 3000)}\\n", timeout=60)
    sys.exit(spawner.returncode)
"""


def test_a_child_runs_though_a_dead_thread_had_its_pid():
    namespace = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child", "bash", "-c", '"$@"; exit', "init"]
    environment = {**os.environ, "PYTHONPATH": str(ROOT / "tools")}
    run_checked([*namespace, sys.executable, "-c", REUSE, CLIENTS / "spawner-static"], env=environment)


def test_a_cpu_limit_binds_the_program_and_not_the_tracer(cluster, key):
    program = [CLIENTS / "posix-user-static", f"attach:{key}", "pause", "total"]
    with subprocess.Popen(["prlimit", "--cpu=100", *cluster.command(0, program)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as runner:
        assert runner.stdout.readline() == "0\n"
        child = program_of(runner)
        tracer = int(re.search(r"TracerPid:\s*(\d+)", Path(f"/proc/{child}/status").read_text())[1])
        limits = [Path(f"/proc/{pid}/limits").read_text().splitlines()[1].split()[3:5] for pid in (child, tracer)]
        assert limits == [["100"] * 2, ["unlimited"] * 2]
        assert Path(f"/proc/{tracer}/cgroup").read_text() == Path(f"/proc/{runner.pid}/cgroup").read_text()
        assert (runner.communicate("\n")[0], runner.returncode) == ("0\n0\n", 0)


def test_a_child_whose_parent_is_killed_as_it_forks_keeps_its_segment(cluster):
    assert cluster.run(0, [CLIENTS / "orphaner-static"]).stdout == ""
