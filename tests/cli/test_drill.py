"""`keyspan drill` makes the faults that it names, and a node's programs are safe through each."""

import contextlib
import os
import resource
import signal
import subprocess
import sys
import time

import pytest
from localcluster import LocalCluster
from support import *

# Prints the pairs "sender receiver" between which a datagram gets through.
REACH = """
import socket, sys
addresses = sys.argv[1:]
sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in addresses]
for each, address in zip(sockets, addresses):
    each.bind((address, 9))
    each.settimeout(0.1)
for sender, each in enumerate(sockets):
    for address in addresses:
        each.sendto(bytes([sender]), (address, 9))
for receiver, each in enumerate(sockets):
    try:
        while True:
            print(each.recv(1)[0], receiver)
    except TimeoutError:
        pass
"""


@pytest.fixture
def cluster():
    with LocalCluster(4) as local:
        local.hosts = [member["address"].partition(":")[0] for member in local.status()["nodes"]]
        yield local


def dead_links(cluster):
    holder = (cluster.directory / "network.pid").read_text().split()[0]
    lines = run_checked(["nsenter", f"--net=/proc/{holder}/ns/net", sys.executable, "-c", REACH, *cluster.hosts]).stdout
    return {(a, b) for a in range(4) for b in range(4) if f"{a} {b}" not in lines.splitlines()}


def both_ways(*pairs):
    return {*pairs, *((b, a) for a, b in pairs)}


def serves(cluster, node):
    return cluster.run(node, [SUBJECT, "semaphore", "read"], check=False).stdout == "0\n"


def test_cuts_drop_just_what_they_name(cluster):
    everyone = {(a, b) for a in range(4) for b in range(4) if a != b}
    for drill, dead in [
        (["cut", "1,2"], both_ways((1, 0), (1, 3), (2, 0), (2, 3))),
        (["cut", "1", "--from", "3"], both_ways((1, 3))),
        (["cut", "2", "--one-way"], {(2, 0), (2, 1), (2, 3)}),
        (["blackout"], everyone),
    ]:
        cluster.drill(*drill)
        assert dead_links(cluster) == dead
        cluster.drill("heal")
        assert dead_links(cluster) == set()


@pytest.mark.parametrize("node, options", [(3, []), (0, []), (1, ["--wipe"])])
def test_a_crashed_node_is_silent_until_restarted(cluster, folder, node, options):
    spinner = Spinner(cluster, node, folder)
    cluster.drill("crash", node)
    assert is_dead(spinner.pid)
    cluster.drill("heal")
    assert dead_links(cluster) == both_ways(*((node, other) for other in range(4)))
    assert cluster.status()["local"][node]["agent_pid"] is None
    assert "no agent" in cluster.run(node, ["true"], check=False).stderr
    cluster.drill("restart", node, *options)
    eventually(lambda: serves(cluster, node))


def test_a_blackout_freezes_programs_and_kills_none_and_cuts_no_write(cluster, folder):
    spinners = [Spinner(cluster, node, folder, "spin-on-segment") for node in [0, 3]]
    writer = cluster.start(3, ["perl", "-e", "syswrite STDOUT, 'x' x 2**20"], stdout=subprocess.PIPE)
    assert writer.stdout.read(1) == "x"
    cluster.drill("blackout")
    for spinner in spinners:
        spinner.wait_until_frozen()
    time.sleep(2)
    cluster.drill("heal")
    for spinner in spinners:
        spinner.wait_until_running()
    assert "programs frozen" in (cluster.directory / "node3/log").read_text()
    assert 1 + len(writer.stdout.read()) == 2**20


@pytest.mark.parametrize("fault, remedy", [(["pause", 3], ["resume", 3]), (["cut", 3], ["heal"])])
def test_an_expelled_node_kills_its_programs_and_comes_back(cluster, folder, fault, remedy):
    spinner = Spinner(cluster, 3, folder, "spin-on-segment")
    cluster.drill(*fault)
    eventually(lambda: cluster.status()["nodes"][3]["state"] == "expelled")
    expelled_by = boot_time()
    cluster.drill(*remedy)
    assert "expelled" in spinner.last_words()
    assert spinner.last_alive() < expelled_by
    eventually(lambda: serves(cluster, 3))


@pytest.mark.parametrize(
    "victim, blow", [("agent_pid", signal.SIGKILL), ("warden_pid", signal.SIGKILL), ("warden_pid", signal.SIGSTOP)]
)
def test_programs_are_dead_before_their_node_is_expelled(cluster, folder, victim, blow):
    spinner = Spinner(cluster, 3, folder, "spin-on-segment")
    before = cluster.status()["nodes"][3]
    os.kill(before[victim], blow)
    eventually(lambda: cluster.status()["nodes"][3]["incarnation"] != before["incarnation"])
    expelled_by = boot_time()
    assert "was killed" in spinner.last_words()
    assert spinner.last_alive() < expelled_by
    if victim == "warden_pid":
        eventually(lambda: serves(cluster, 3))


def holders_of_pages(node):
    """The processes that share a node's descriptors, and the one whose end kills its programs, by role."""
    holders = {role: node[role + "_pid"] for role in ("agent", "warden", "init")}
    return holders | {"anchor": child_named(holders["init"], "page-anchor"), "reaper": child_named(holders["init"], "keyspan-reaper")}


def chosen(victims, holders):
    if victims == "by cgroup":
        return [pid for pid in holders.values() if cgroup_of(pid) == cgroup_of(holders["agent"])]
    if victims == "by command line":
        return [pid for pid in holders.values() if b"keyspan" in Path(f"/proc/{pid}/cmdline").read_bytes()]
    return [holders[role] for role in victims.split()]


@pytest.mark.parametrize(
    "victims",
    [
        *["agent", "warden", "agent warden", "agent warden init", "agent warden anchor", "anchor warden agent", "reaper agent warden"],
        *["by cgroup", "by command line", "agent warden init anchor", "anchor init warden agent"],
    ],
)
def test_programs_that_wait_for_a_page_die_without_reading_zeros(cluster, victims):
    assert_no_zeros(cluster, victims)


def test_no_program_reads_zeros_though_the_agent_has_few_descriptors(cluster):
    agent = cluster.status()["local"][3]["agent_pid"]
    resource.prlimit(agent, resource.RLIMIT_NOFILE, (400, 400))
    assert_no_zeros(cluster, "agent warden init anchor")


@pytest.mark.parametrize("victims", ["by cgroup", "by command line", "agent warden init", "agent warden anchor"])
def test_no_child_of_a_bare_fork_reads_zeros_while_one_guard_lives(cluster, victims):
    assert_no_zeros(cluster, victims, "read-in-bare-child")


def assert_no_zeros(cluster, victims, action="read"):
    cluster.run(0, [SUBJECT, "segment", "fill"])
    readers = [cluster.start(3, [SUBJECT, "segment", action], **PIPES) for _ in range(16)]
    assert all(read_line(reader.stdout) == "ready" for reader in readers)
    programs = [program_of(reader) for reader in readers]
    programs += [int(child) for pid in programs for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]
    holders = holders_of_pages(cluster.status()["local"][3])
    doomed = [os.pidfd_open(pid) for pid in chosen(victims, holders)]
    # Init shares a busy core with the readers, and comes last there.
    hog = cluster.start(0, ["sh", "-c", "while :; do :; done"])
    for pid in [*programs, program_of(hog), holders["init"]]:
        os.sched_setaffinity(pid, {min(os.sched_getaffinity(0))})
    os.sched_setscheduler(holders["init"], os.SCHED_IDLE, os.sched_param(0))
    cluster.drill("pause", 3)
    for reader in readers:
        os.write(reader.stdin.fileno(), b"x")
    time.sleep(0.2)
    for pid in [*programs, program_of(hog)]:
        os.sched_setscheduler(pid, os.SCHED_FIFO, os.sched_param(1))
    for victim in doomed:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(victim, signal.SIGKILL)
        os.close(victim)
    time.sleep(0.1)
    hog.terminate()
    eventually(lambda: all(map(runs_no_further, programs)))
    cluster.drill("crash", 3)
    assert [reader.communicate(timeout=PATIENCE)[0] for reader in readers] == [""] * len(readers)


def test_a_program_that_resumes_before_its_machines_timers_changes_nothing(cluster):
    """The node's agent and guards stand still through its expulsion, as in a suspended virtual machine."""
    script = """$| = 1; $at = syscall 30, shmget(1, 4096, 0) + 0, 0, 0; $set = semget 1, 1, 01600; print unpack('P3', pack 'Q', $at), qq(\\n);
        <>; print qq(resumed\\n); semop $set, pack 's3', 0, 1, 0; print 'returned'"""
    write = lambda text: cluster.run(0, ["perl", "-e", f"shmwrite shmget(1, 4096, 01600), '{text}', 0, 3"])  # noqa: E731
    write("old")
    node, reader = cluster.status()["local"][3], cluster.start(3, ["perl", "-e", script], **PIPES)
    assert read_line(reader.stdout) == "old"
    with held_by_a_debugger(node["init_pid"]):
        os.kill(node["warden_pid"], signal.SIGSTOP)
        cluster.drill("pause", 3)
        write("new")
        os.write(reader.stdin.fileno(), b"\n")
        assert read_line(reader.stdout) == "resumed"
    cluster.drill("resume", 3)
    assert reader.communicate(timeout=PATIENCE)[0] == ""
    assert cluster.run(0, ["perl", "-e", "print 0 + semctl semget(1, 1, 0), 0, 12, 0"]).stdout == "0"  # GETVAL
