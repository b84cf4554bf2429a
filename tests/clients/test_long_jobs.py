"""One tracer serves a whole job, for much longer than any of its processes lives."""

import os
import sys

from localcluster import BIN, ROOT, run_checked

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
