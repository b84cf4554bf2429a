"""Open bugs that hold up programs or commands. Each test states what should hold, and is expected to fail."""

import os
import shutil
import tempfile

from localcluster import LocalCluster, eventually, run_checked
from stage import PYTHON, heavy
from support import PATIENCE, PIPES, comes_true, configured, in_network, read_line
from test_known_issues import known

COUNCIL = "127.1.0.150,127.1.0.151,127.1.0.152"
LOADER = """
import ctypes, os, sys, time
libc, size = ctypes.CDLL(None), 8 << 20
libc.shmat.restype = ctypes.c_long
part = (ctypes.c_char * size).from_address(libc.shmat(libc.shmget(1, 12 * size, 0o1600), None, 0) + int(sys.argv[2]) * size)
file = os.open(sys.argv[1], os.O_RDONLY | os.O_DIRECT)
print(os.preadv(file, [part], 0), flush=True)
while os.preadv(file, [part], 0):
    time.sleep(0.001)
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
    (folder / "new.toml").write_text("pids_per_node = 20000\n")
    agents.start(first, COUNCIL, boot=["sh", "-c", f'exec "$@" --config {folder}/new.toml', "sh"], first_start=False)
    assert comes_true(lambda: all(agent.poll() is not None for agent in old.values()), 100)


@heavy
@known("udp-only-leader-stays", is_race=True)
def test_calls_go_on_after_a_crash_while_the_leaders_tcp_is_blocked(tmp_path):
    with configured(tmp_path, 5, "copies = 3\n") as cluster:
        leader = cluster.status()["leader"].partition(":")[0]
        rules = "add table ip wall\nadd chain ip wall in { type filter hook input priority 0; }\n"
        rules += "".join(f"add rule ip wall in ip {side} {leader} meta l4proto tcp drop\n" for side in ("saddr", "daddr"))
        run_checked([*in_network(cluster), "/usr/sbin/nft", "-f", "-"], input=rules)
        cluster.drill("crash", 4)
        calls = cluster.start(3, ["perl", "-e", "semop(semget($_, 1, 01600), pack 's3', 0, 1, 0) or die for 1..50"])
        assert comes_true(lambda: calls.poll() == 0, 60)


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
@known("direct-reads-defeat-snapshot", is_race=True)
def test_a_job_that_keeps_reading_directly_into_a_segment_can_be_saved(tmp_path):
    with LocalCluster(3) as cluster, tempfile.NamedTemporaryFile(dir="/var/tmp") as traces:
        traces.write(os.urandom(8 << 20))
        traces.flush()
        for loader in [cluster.start(slot % 3, [*PYTHON, LOADER, traces.name, slot], **PIPES) for slot in range(12)]:
            read_line(loader.stdout)
        for _ in range(4):
            assert cluster.keyspan("space", "snapshot", "default", tmp_path / "saved", "--wait", 10, check=False).returncode == 0


@heavy
@known("niced-exit-holds-others", is_race=True)
def test_exits_at_a_low_priority_on_a_busy_core_hold_up_no_others():
    busy, *idle = sorted(os.sched_getaffinity(0))
    life = "fork or POSIX::_exit(0); wait"
    spinner, niced = "1 while time < $^T + 20", f"while (time < $^T + 20) {{ {life} }}"
    timed = f"while (($began = time) < $^T + 10) {{ {life}; print time - $began, ' '; sleep 0.002 }}"
    perl = ["perl", "-MPOSIX", "-MTime::HiRes=time,sleep", "-e"]
    with LocalCluster(3) as cluster:
        cluster.start(0, ["taskset", "-c", busy, *perl, f"fork; fork; unless (fork) {{ fork; POSIX::nice(19); {niced} }} {spinner}"])
        lives = cluster.run(0, ["taskset", "-c", ",".join(map(str, idle)), *perl, timed]).stdout
    assert max(map(float, lives.split())) < 0.5
