"""Open bugs that hold up programs or commands. Each test states what should hold, and is expected to fail."""

import os
import shutil
import sys

from localcluster import LocalCluster, eventually
from stage import heavy
from support import PATIENCE, comes_true, configured
from test_known_issues import known
from test_listed_machines import with_settings

COUNCIL = "127.1.0.150,127.1.0.151,127.1.0.152"
SCAN = """
import ctypes, sys
libc, SHM_NORESERVE, SHM_RDONLY = ctypes.CDLL(None), 0o10000, 0o10000
libc.shmat.restype = ctypes.c_void_p
start = libc.shmat(libc.shmget(0, ctypes.c_size_t(128 << 30), 0o600 | SHM_NORESERVE), None, SHM_RDONLY)
sys.exit(any(ctypes.string_at(start + (megabyte << 20), 1)[0] for megabyte in range(100_000)))
"""


@heavy
@known("refused-agent-holds-stop", is_race=True)
def test_stops_end_though_an_agent_has_come_back_with_other_settings(agents, folder):
    everyone = range(150, 153)
    for byte in everyone:
        agents.start(byte, COUNCIL)
    agents.await_service(*everyone)
    old = dict(agents.running)
    for agent in old.values():
        agent.terminate()
    first, *_ = eventually(lambda: [byte for byte in everyone if old[byte].poll() is not None], 3 * PATIENCE)
    agents.start(first, COUNCIL, boot=with_settings(folder, "pids_per_node = 20000"), first_start=False)
    assert comes_true(lambda: all(agent.poll() is not None for agent in old.values()), 100)


@heavy
@known("restart-needs-substitutes-logs", is_race=True)
def test_a_cluster_that_was_stopped_one_by_one_starts_with_the_listed_machines_logs(agents, folder):
    everyone = range(150, 156)
    for byte in everyone:
        agents.start(byte, COUNCIL)
    agents.await_service(*everyone)
    for byte in everyone[:-1]:
        agents.running[byte].terminate()
        agents.running[byte].wait(3 * PATIENCE)
    agents.keyspan(everyone[-1], "shutdown", check=False)
    agents.running[everyone[-1]].wait(3 * PATIENCE)
    for byte in everyone[3:]:
        shutil.rmtree(folder / f"{byte}/data")
    for byte in everyone:
        agents.start(byte, COUNCIL, first_start=False)
    assert comes_true(lambda: agents.status(150).get("serving"), 25)


@heavy
@known("sparse-reader-crawls", is_race=True)
def test_a_read_only_scan_goes_on_when_its_node_is_full(tmp_path):
    with configured(tmp_path, 3, "memory_mb = 256\n") as cluster:
        reader = cluster.start(1, [sys.executable, "-c", SCAN])
        assert comes_true(lambda: reader.poll() is not None, 60)
        assert reader.returncode == 0
