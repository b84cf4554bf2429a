"""Each key space's limits and memory quota, changed while programs run."""

import contextlib
import json
import socket
import struct
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from localcluster import BIN, LocalCluster, eventually, run_checked
from support import comes_true, read_line
from test_leaving import await_rest
from test_spaces import ADA, BOB, open_site
from weather import Weather

MB = 1 << 20
PAGES_PER_MB = 256


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    settings = tmp_path_factory.mktemp("limits") / "keyspan.toml"
    settings.write_text("memory_mb = 300\n")
    yield from open_site(3, "--config", settings)


@pytest.mark.parametrize("space", ["default", "live"])
def test_a_running_program_gets_new_limits(site, space):
    script = """$| = 1; while (<STDIN>) {
        $queue = msgget(0, 0600);
        $text = pack('q', 1) . 'x' x 500_000;
        $outcome = msgsnd($queue, $text, 04000) && msgrcv($queue, $got, 500_000, 0, 0) && $got eq $text ? 'ok' : "$!";
        msgctl($queue, 0, 0);
        print $outcome, ', ', `cat /proc/sys/kernel/msgmax` }"""
    with site.start(space, 0, ["perl", "-e", script]) as program:

        def attempt():
            print(file=program.stdin, flush=True)
            return read_line(program.stdout).strip()

        assert attempt() == "Invalid argument, 8192"
        site.space("set", space, "--limit", "msgmax=1M", "--limit", "msgmnb=1M")
        assert attempt() == "ok, 1048576"
        assert "max size of message (bytes) = 1048576" in site.run(space, 1, ["ipcs", "-ql"]).stdout
        assert "max size of message (bytes) = 8192" in site.run("beside", 1, ["ipcs", "-ql"]).stdout
        site.space("set", space, "--reset")
        assert attempt() == "Invalid argument, 8192"


def test_a_quota_refuses_calls_and_its_use_is_shown(site):
    site.space("create", "small", "--memory", "1M", "--limit", "msgmnb=1M", user=ADA)
    script = """$queue = msgget(0, 0600) // die;
        print shmget(0, $_ << 10, 0600) // $!, '|' for 1024, 512;
        $sent++ while msgsnd($queue, pack('q', 1) . 'x' x 8032, 0);
        print "$sent $!|", semget(0, 2000, 0600) // $!"""
    large, fitting, messages, semaphores = site.perl("small", 0, script, user=ADA).split("|")
    assert fitting.isdigit() and messages == "63 Cannot allocate memory"
    assert large == semaphores == "Cannot allocate memory"
    used = 1024 + MB // 2 + 63 * 8192
    assert site.listed()["small"]["quota_used_bytes"] == used
    assert "1.0/1.0   msgmnb=1048576" in site.space("list").stdout
    top = json.loads(site.cluster.keyspan("top", "--json", "--interval", "0.1").stdout)
    assert top["quotas"] == [{"name": "small", "quota_bytes": MB, "quota_used_bytes": used}]

    def metrics():
        holder = (site.cluster.directory / "network.pid").read_text().split()[0]
        for node in site.cluster.status()["nodes"]:
            host = node["address"].partition(":")[0]
            fetch = f"import http.client as h; c = h.HTTPConnection('{host}', 7461); c.request('GET', '/metrics'); print(c.getresponse().read().decode())"
            yield run_checked(["nsenter", f"--net=/proc/{holder}/ns/net", sys.executable, "-c", fetch]).stdout

    eventually(lambda: sum(f'keyspan_space_quota_used_bytes{{space="small"}} {used}\n' in text for text in metrics()) == 1)
    assert "already uses 1.0 MB" in site.space("set", "small", "--memory", "600K", check=False).stderr
    site.space("remove", "small")


def test_a_hog_cannot_take_the_memory_of_a_quota(site):
    def hog(space, *words):
        return site.run(space, 0, [BIN / "memory_hog", *words]).stdout.split()

    assert "the cluster can keep only" in site.space("create", "kept", "--memory", "1T", check=False).stderr
    site.space("create", "kept", "--memory", "100M")
    assert "the cluster can keep only" in site.space("create", "second", "--memory", "100M", check=False).stderr
    assert hog("hog", "fill", 1, 4096 * PAGES_PER_MB, 1)[1] == "SIGBUS"
    for verb in ("fill", "check"):
        assert hog("kept", verb, 1, 100 * PAGES_PER_MB, 1) == [str(100 * PAGES_PER_MB), "ok"]
    lock = "shmctl(shmget(1, 0, 0), 0, 0); print semop(semget(0, 999, 0600), pack('s3', 998, 1, 0x1000)) ? 'ok' : $!"
    assert site.perl("kept", 0, lock) == "ok"
    for space in ("hog", "kept"):
        site.space("remove", space)


@contextlib.contextmanager
def slow_snapshot(site, space):
    """Keeps a copy, as the command does while it waits for a slow disk.

    Gives a function that reads a piece from each shard, and returns the errors."""

    def ask(layout, *fields):
        agent.sendall(struct.pack(f"<I{layout}", struct.calcsize(f"<{layout}"), *fields))
        size, length = struct.unpack("<II", agent.recv(8, socket.MSG_WAITALL))
        reply = agent.recv(size - 4, socket.MSG_WAITALL)
        return reply[:length].decode(), reply[length:]

    def read():
        start = len(space) + 29  # past a Space record with no settings
        start += 8 + 4 * struct.unpack_from("<II", copied, start)[1]  # and the last pids
        (copy,) = struct.unpack_from("<Q", copied, start)
        return {ask("IQHQ", 1, copy, shard, 0)[0] for shard, *_ in struct.iter_unpack("<HQQQ", copied[start + 12 : -24])}

    with socket.socket(socket.AF_UNIX) as agent:
        agent.connect(str(site.cluster.directory / "node0/run/snapshots.sock"))
        error, copied = ask(f"II{len(space)}s??IB", 0, len(space), space.encode(), False, False, 120, 0)  # an admin::CopySpace
        assert not error
        yield read


@pytest.fixture
def emptied(site):
    """Removes the spaces that the test has made."""
    before = set(site.listed())
    yield
    for space in set(site.listed()) - before:
        site.space("remove", space)
    eventually(lambda: most_used(site) < 10 * MB)


def most_used(site):
    return max(node["used_bytes"] for node in site.cluster.status()["memory"].values())


def fill(site, space, key, megabytes):
    assert site.run(space, 0, [BIN / "memory_hog", "fill", key, megabytes * PAGES_PER_MB, 1]).stdout.split()[1] == "ok"


def test_a_job_can_replace_its_segment_while_a_snapshot_is_written(site, emptied):
    fill(site, "stepper", 1, 120)
    with slow_snapshot(site, "stepper"):
        site.run("stepper", 0, ["ipcrm", "--all"])
        fill(site, "stepper", 1, 120)


def test_a_job_can_replace_its_messages_while_a_snapshot_is_written(site, emptied):
    send = "msgsnd(msgget($_ % 60 + 1, 01600), pack('q', 1) . 'x' x 500_000, 0) or die $! for 1 .. 220;"
    site.space("create", "talker", "--limit", "msgmax=1M,msgmnb=4M")
    site.perl("talker", 0, send)
    alone = most_used(site)
    with slow_snapshot(site, "talker"):
        site.perl("talker", 0, f"msgctl(msgget($_, 0), 0, 0) for 1 .. 30; for (31 .. 60) {{ 1 while msgrcv(msgget($_, 0), $got, 1e6, 0, 04000) }} {send}")
        assert most_used(site) > 1.5 * alone


def test_a_snapshot_fails_only_when_its_memory_is_needed(site, emptied):
    fill(site, "greedy", 1, 120)
    with slow_snapshot(site, "greedy") as read:
        site.run("greedy", 0, ["ipcrm", "--all"])
        fill(site, "other", 1, 110)
        assert read() == {""}
        with slow_snapshot(site, "other"):
            site.run("other", 0, ["ipcrm", "--all"])
            fill(site, "greedy", 1, 120)
            eventually(lambda: most_used(site) < 180 * MB)  # all three would take 233
            assert "memory ran short" in max(read())


def test_a_segment_over_the_quota_gets_an_answer_after_another_was_removed(site, emptied):
    site.space("create", "steps", "--memory", "20M")
    for node in range(3):
        fill(site, "steps", 1, 12)
        site.run("steps", 0, ["ipcrm", "--all"])
        assert site.run("steps", node, [BIN / "memory_hog", "fill", 1, 24 * PAGES_PER_MB, 1]).stdout == "0 ENOMEM\n"
    fill(site, "steps", 1, 20)


def test_a_quota_waits_for_the_memory_of_a_removed_space(site, emptied):
    fill(site, "last", 1, 100)
    with site.start("last", 1, ["perl", "-MIPC::SysV=shmat", "-le", "$| = 1; print defined shmat(shmget(1, 0, 0), undef, 0); <STDIN>"]) as holder:
        assert read_line(holder.stdout).strip() == "1"
        site.space("remove", "last")
        with subprocess.Popen(site.words("space", 2, "create", "next", "--memory", "100M")) as creator:
            eventually(lambda: creator.poll() is not None or "next" in site.listed())
            holder.stdin.close()
    assert creator.returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: queue-outgrows-its-nodes")
def test_one_queue_can_hold_a_whole_quota(tmp_path):
    (tmp_path / "small.toml").write_text("memory_mb = 256\n")
    for site in open_site(5, "--config", tmp_path / "small.toml"):
        eventually(lambda: site.space("create", "long", "--memory", "200M", "--limit", "msgmax=1M,msgmnb=200M", check=False).returncode == 0)
        send = "$queue = msgget(0, 0600); print scalar grep { msgsnd($queue, pack('q', 1) . 'x' x 1e6, 0) } 1 .. 200"
        assert site.perl("long", 0, send) == "200"


def test_a_long_queue_leaves_room_for_the_next_spaces_quota_in_a_restore(tmp_path):
    (tmp_path / "small.toml").write_text("memory_mb = 300\n")
    for site in open_site(4, "--config", tmp_path / "small.toml"):
        await_rest(site.cluster, 4)
        for name in "ab":
            site.space("create", name, "--memory", "80M", "--limit", "msgmax=1M,msgmnb=80M")
        site.perl("a", 0, "msgsnd(msgget(1, 01600), pack('q', 1) . 'x' x 1e6, 0) or die $! for 1 .. 78")
        site.cluster.keyspan("shutdown", "--save", tmp_path / "all")
    for site in open_site(4, "--config", tmp_path / "small.toml"):
        await_rest(site.cluster, 4)
        site.space("restore", tmp_path / "all")
        assert site.perl("a", 1, "$count++ while msgrcv(msgget(1, 0), $text, 1e6, 0, 04000); print $count") == "78"
        assert site.listed()["b"]["quota_bytes"] == 80 * MB


@pytest.fixture
def wide_site(tmp_path):
    """One node has room for 144 MB, and all for 393 MB of quotas."""
    (tmp_path / "small.toml").write_text("memory_mb = 256\nlimits.msgmax = 1000000\nlimits.msgmnb = 4000000\n")
    yield from open_site(8, "--config", tmp_path / "small.toml")


# Without a quota, a second of this draws a queue's shard to the caller's node.
POLL_QUEUES = """@queues = map { msgget($_, 01600) // die } 1 .. 64;
    while (time < $^T + 6) { msgrcv($_, $got, 1, 2, 04000) for @queues }"""
FILL_QUEUES = "print scalar grep { msgsnd(msgget($_ % 64 + 1, 01600), pack('q', 1) . 'x' x 900_000, 0) } 1 .. 192"


def reserve(site, verb, space, quota):
    eventually(lambda: site.space(verb, space, "--memory", quota, check=False).returncode == 0)


def test_a_caller_of_many_queues_takes_no_other_spaces_quota(wide_site):
    reserve(wide_site, "create", "queues", "190M")
    reserve(wide_site, "create", "bystander", "150M")
    assert wide_site.perl("queues", 0, FILL_QUEUES) == "192"
    wide_site.perl("queues", 0, POLL_QUEUES)
    fill(wide_site, "bystander", 1, 140)


@pytest.mark.parametrize(
    "quota_comes",
    ["first", "raised", pytest.param("late", marks=pytest.mark.xfail(raises=AssertionError, reason="known issue: queue-outgrows-its-nodes"))],
)
def test_a_caller_of_many_queues_can_fill_its_quota(wide_site, quota_comes):
    reserve(wide_site, "create", "queues", {"first": "190M", "raised": "12M", "late": "none"}[quota_comes])
    wide_site.perl("queues", 0, POLL_QUEUES)
    reserve(wide_site, "set", "queues", "190M")
    assert wide_site.perl("queues", 0, FILL_QUEUES) == "192"


REWRITE_SEGMENT = """($segment, $set) = (shmget(0, 24 << 20, 0600), semget(0, 1, 0600));
    while (time < $^T + 6) { shmwrite($segment, chr(++$round % 255 + 1) x (24 << 20), 0, 24 << 20) && semop($set, pack('s3', 0, 1, 0)) or die $! }"""


def test_a_writer_gathers_no_pages_in_the_room_of_a_quota(wide_site):
    reserve(wide_site, "create", "bystander", "300M")
    wide_site.perl("writer", 0, REWRITE_SEGMENT)
    assert most_used(wide_site) < 16 * MB  # an even part of two copies is 6


@pytest.mark.xfail(raises=AssertionError, reason="known issue: early-sigbus-near-full")
def test_a_quota_finds_an_even_layout_after_an_earlier_writer(wide_site):
    wide_site.perl("writer", 0, REWRITE_SEGMENT)
    wide_site.space("create", "later", "--memory", "10M")
    assert comes_true(lambda: most_used(wide_site) < 16 * MB, 5)


def test_the_private_queues_of_a_space_with_a_quota_favour_no_node(site, emptied):
    site.space("create", "even", "--memory", "1M")
    site.perl("even", 0, "msgget(0, 0600) // die for 1 .. 100")
    shards = {each["id"] % 1024 for each in site.objects("even")}
    assert sum((shard + 1) % 1024 in shards for shard in shards) == 99


def test_the_listed_use_of_a_quota_leaves_out_sleeping_senders(site, emptied):
    site.space("create", "full", "--memory", "1M")
    send = "msgsnd(msgget(1, 01600), pack('qa8192', 1, ''), 0)"
    site.perl("full", 0, f"{send} for 1, 2")
    before = site.listed()["full"]["quota_used_bytes"]
    with site.start("full", 1, ["perl", "-e", send]):
        eventually(lambda: site.listed()["full"]["sleepers"] == 1)
        beside = site.listed()["full"]["quota_used_bytes"]
        site.run("full", 0, ["ipcrm", "--all"])
    assert beside == before > 16_384


def test_a_drain_begins_only_if_the_quotas_still_fit(tmp_path):
    (tmp_path / "small.toml").write_text("memory_mb = 300\n")
    for site in open_site(5, "--config", tmp_path / "small.toml"):
        eventually(lambda: site.space("create", "big", "--memory", "265M", check=False).returncode == 0)
        site.cluster.keyspan("drain", "--node", 0, "node4")
        assert "of the key spaces' quotas" in site.cluster.keyspan("drain", "--node", 0, "node3", check=False).stderr
        site.space("set", "big", "--memory", "150M")
        site.cluster.keyspan("drain", "--node", 0, "node3", "--no-wait")


def test_root_sets_defaults_and_caps(site):
    assert "only root" in site.space("defaults", "--memory", "2M", user=BOB, check=False).stderr
    site.space("defaults", "--memory", "2M", "--limit", "shmmni=9")
    site.space("cap", "--user", BOB, "--memory", "3M")
    try:
        assert site.space("defaults", user=BOB).stdout == "memory=2097152,shmmni=9\n"
        assert site.run("bobs", 1, ["cat", "/proc/sys/kernel/shmmni"], user=BOB).stdout == "9\n"
        assert "at most 1.0 MB" in site.space("create", "more", "--memory", "2M", user=BOB, check=False).stderr
        site.space("create", "slurm:9", "--owner", BOB)
        assert site.listed()["slurm:9"]["quota_bytes"] == MB
    finally:
        site.space("defaults", "--reset")


@pytest.mark.parametrize(
    "words, complaint",
    [
        (["--memory", "1.5G"], "is no amount"),
        (["--memory", "99999999T"], "is no amount"),
        (["--memory", "0"], "cannot be 0"),
        (["--limit", "msgmnb"], "sets no limit"),
        (["--limit", "msgfoo=1"], "there is no limit"),
        (["--limit", "msgmax=2M"], "at most 1048576"),
    ],
)
def test_a_bad_setting_makes_no_space(site, words, complaint):
    assert complaint in site.space("create", "bad", *words, check=False).stderr
    assert "bad" not in site.listed()


def test_a_removed_spaces_attached_segment_counts_against_the_cap(site):
    user = BOB + 1
    site.space("cap", "--user", user, "--memory", "4M")
    site.space("create", "first", user=user)
    holder = "use IPC::SysV 'shmat'; $| = 1; shmat(shmget(0, 3 << 20, 0600), undef, 0) // die; print qq(\\n); <STDIN>"
    with site.start("first", 0, ["perl", "-e", holder]) as program:
        read_line(program.stdout)
        site.space("remove", "first", user=user)
        assert "at most 1.0 MB" in site.space("create", "second", "--memory", "2M", user=user, check=False).stderr
        program.communicate(timeout=60)
    site.space("create", "second", "--memory", "4M", user=user)
    site.space("remove", "second")
    site.space("cap", "--user", user, "--memory", "none")


def test_a_program_that_could_not_read_its_limits_does_not_start(site):
    folder = site.cluster.directory / "node0/run/private/limits"
    folder.mkdir(exist_ok=True)
    agent = ["nsenter", "--mount", "--target", (site.cluster.directory / "node0/agent.pid").read_text().split()[0]]
    run_checked([*agent, "sh", "-c", 'mount -t tmpfs -o size=4k full "$0" && echo >"$0/filler"', folder])
    try:
        outcome = site.run("cramped", 0, ["cat", "/proc/sys/kernel/msgmnb"], check=False)
    finally:
        run_checked([*agent, "umount", "--lazy", folder])
    assert outcome.returncode != 0 and "No space left" in outcome.stderr
    assert site.run("cramped", 0, ["cat", "/proc/sys/kernel/msgmnb"]).stdout == "16384\n"


def test_a_restarted_agent_keeps_no_files_of_its_old_spaces():
    with LocalCluster(3) as cluster:
        command = [BIN / "keyspan", "run", "--dir", cluster.directory, "--node", "2", "--space", "job", "--"]
        with subprocess.Popen([*command, "sh", "-c", "echo; exec sleep 600"], stdout=subprocess.PIPE) as program:
            program.stdout.readline()
            cluster.drill("restart", 2)
        eventually(lambda: cluster.run(2, ["true"], check=False).returncode == 0, 300, what="the node to serve")
        assert not (cluster.directory / "node2/run/private/limits/job").exists()


def test_senders_to_a_full_queue_block_though_their_texts_exceed_the_quota():
    script = """$queue = msgget(0, 0600); shmget(0, 64 << 20, 0600) // die;
        for (1..200) {
            unless (fork) { msgsnd($queue, pack('q x8192', 1), 0); print 'ENOMEM ' if $!{ENOMEM}; exit }
            select undef, undef, undef, 0.01;
        }
        msgctl($queue, 0, 0); 1 while wait > 0"""  # IPC_RMID
    with LocalCluster(3) as cluster:
        cluster.keyspan("space", "create", "job", "--memory", "65M")
        assert cluster.keyspan("run", "--node", 1, "--space", "job", "--", "perl", "-e", script).stdout == ""


def test_a_program_that_starts_as_its_node_joins_has_the_present_limits(tmp_path):
    """It must make no `stat`, which would wait for the cluster."""
    with LocalCluster(4) as cluster:
        cluster.keyspan("space", "set", "default", "--limit", "msgmax=500000")
        queue = cluster.run(0, ["perl", "-e", "print 0 + msgget(0, 0600)"]).stdout
        source = f'#include <stdio.h>\n#include <sys/msg.h>\nlong text[2000] = {{1}}; int main() {{ printf(msgsnd({queue}, text, 10000, 0) ? "%m" : "sent"); }}'
        run_checked(["gcc", "-x", "c", "-", "-o", tmp_path / "send"], input=source)
        with Weather(cluster, "--delay-ms", 60), ThreadPoolExecutor() as pool:
            cluster.drill("crash", 3)
            restart = pool.submit(cluster.drill, "restart", 3)
            first = eventually(lambda: cluster.run(3, [tmp_path / "send"], check=False).stdout, 120, pause=0)
            restart.result()
        assert first == "sent"
