"""Why a job is slow: profile, top and blocked, as its owner and as somebody else."""

import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from localcluster import BIN, ROOT, LocalCluster, eventually, run_checked
from support import HELPERS, PIPES, read_line

ADA, BOB = 61001, 61002
PROGRAMS = ROOT / "bench/programs"
TAKE = "semop(semget(7, 2, 01600), pack('s!3', 1, -1, 0))"


class Site:
    """A cluster, with the commands and programs in a folder that any user can read."""

    def __init__(self, cluster, folder):
        self.cluster = cluster
        self.bin = folder / "bin"
        self.bin.mkdir()
        (folder / "lib").mkdir()
        shutil.copy(BIN.parent / "lib/libkeyspan.so", folder / "lib")
        for file in (BIN / "keyspan", BIN / "keyspan-profile", HELPERS / "counters"):
            shutil.copy(file, self.bin)

    @staticmethod
    def acting_as(user):
        return ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]

    def start(self, user, node, *program):
        return self.cluster.start(node, [*self.acting_as(user), *program], cwd="/", **PIPES)

    def command(self, user, *words):
        return [*self.acting_as(user), self.bin / "keyspan", *words, "--dir", self.cluster.directory]

    def text(self, user, *words):
        return run_checked(self.command(user, *words), cwd="/").stdout

    def ask(self, user, *words):
        return json.loads(self.text(user, *words, "--json"))

    def profile(self, user=ADA, *options):
        return self.ask(user, "profile", "--seconds", 2, "--rows", 100, *options)

    def count(self, *offsets):
        for node, offset in enumerate(offsets):
            assert read_line(self.start(ADA, node, self.bin / "counters", 9, offset).stdout) == "counting"

    def begin(self, name, *options, nodes=2):
        """Starts a benchmark program with one rank on each node, and returns as its steady part begins."""
        program = shutil.copy(BIN / "programs" / name, self.bin)
        words = [program, *options, "--nodes", nodes, "--ranks-per-node", 1, "--pause", "--node"]
        first, *_ = [self.start(ADA, node, *words, node) for node in range(nodes)]
        assert "begin" in read_line(first.stdout)
        print(file=first.stdin, flush=True)


@pytest.fixture
def site(folder):
    with LocalCluster(3) as cluster:
        yield Site(cluster, folder)


def with_sharing(take_profile):
    """On busy cores, a page may change hands too rarely in one window to count as shared."""
    return eventually(lambda: (report := take_profile())["shared_pages"] and report["waits"][0]["sites"] and report)


def place(source, text):
    (line,) = (number for number, each in enumerate(source.read_text().splitlines(), 1) if text in each)
    return source.name, line


def places(row):
    """Every source line in the row's stacks."""
    frames = [frame for site in row["sites"] for frame in site["frames"]]
    return {(Path(frame["file"]).name, frame["line"]) for frame in frames if "file" in frame}


def waits(report, cause):
    return [row for row in report["waits"] if row["cause"] == cause]


def time_on(report, node):
    (process,) = (each for each in report["processes"] if each["node"] == node)
    return process["time"]


def test_false_sharing_is_called_out_with_its_bytes_and_line(site):
    site.count(0x3000, 0x3040, 0x3F00)
    report = with_sharing(site.profile)
    (page,) = report["shared_pages"]
    assert (page["false_sharing"], page["key"], page["offset"]) == (True, 9, 0x3000)
    accesses = {(each["program"], each["node"], each["offset"]) for each in page["accesses"]}
    assert accesses == {("counters", "node0", 0x3000), ("counters", "node1", 0x3040), ("counters", "node2", 0x3F00)}
    name, line = place(Path(__file__).with_name("counters.c"), "THE SHARED WRITE")
    frame = page["sites"][0]["frames"][0]
    assert (frame["function"], Path(frame["file"]).name, frame["line"]) == ("count_for_ever", name, line)
    assert (report["waits"][0]["cause"], report["waits"][0]["key"]) == ("page", 9)
    text = eventually(lambda: "keep taking" in (text := site.text(ADA, "profile", "--seconds", 2)) and text)
    assert "FALSE SHARING in segment" in text and f"count_for_ever (counters.c:{line})" in text


def test_one_shared_counter_is_not_false_sharing(site):
    site.count(0x3040, 0x3040)
    (page,) = with_sharing(site.profile)["shared_pages"]
    assert (page["false_sharing"], page["offset"]) == (False, 0x3000)


def test_a_process_that_only_reads_a_hot_page_is_not_called_a_writer(site):
    for node, role in enumerate(["count", "watch", "watch"]):
        assert read_line(site.start(ADA, node, site.bin / "counters", 9, 0, role).stdout) == "counting"
    eventually(lambda: any(page["pinned"] for page in site.cluster.ask_agent(0, "pages")["hot"]))
    (page,) = with_sharing(site.profile)["shared_pages"]
    writes = {each["node"]: each["writes"] > 0 for each in page["accesses"]}
    assert writes == {"node0": True, "node1": False, "node2": False}


def test_counters_in_pages_of_their_own_hardly_wait(site):
    site.count(0x3000, 0x4000)
    report = site.profile()
    assert len(report["processes"]) == 2
    assert report["shared_pages"] == []
    assert report["time"]["not_waiting"] > 0.5


def test_symbols_need_the_askers_rights_and_the_same_file(site):
    site.count(0, 8)

    def innermost(user):
        return with_sharing(lambda: site.profile(user))["waits"][0]["sites"][0]["frames"][0]

    program = site.bin / "counters"
    program.chmod(0o711)
    hidden = innermost(ADA)
    assert hidden["module"] == "counters" and hidden["function"].startswith("0x") and "file" not in hidden
    assert innermost(0)["function"] == "count_for_ever"
    # As on a machine that has another program at that path.
    swap = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" "$1" && shift && exec "$@"', HELPERS / "subject", program]
    report = with_sharing(lambda: json.loads(run_checked([*swap, *site.command(0, "profile", "--seconds", 2, "--json")]).stdout))
    assert report["waits"][0]["sites"][0]["frames"][0]["function"].startswith("0x")


def test_a_fifo_beside_a_program_holds_no_profile_up(site):
    run_checked(["strip", site.bin / "counters"])
    os.mkfifo(site.bin / "counters.debug")
    site.count(0, 8)
    assert with_sharing(lambda: site.profile(0))["waits"][0]["sites"][0]["frames"][0]["module"] == "counters"


@pytest.mark.parametrize("space", ["default", "survey"])
def test_ps_lists_a_process_whose_first_thread_has_ended(site, space):
    script = """import ctypes, os, threading, time
def work():
    while open("/proc/self/stat").read().split()[2] != "Z": time.sleep(0.01)
    print(os.getpid(), flush=True)
    os.read(0, 1)
threading.Thread(target=work).start()
ctypes.CDLL(None).pthread_exit(None)"""
    job = site.cluster.start(1, ["/usr/bin/python3", "-c", script], env=os.environ | {"KEYSPAN_SPACE": space}, **PIPES)
    pid = int(read_line(job.stdout))
    assert [(each["pid"], each["space"]) for each in site.ask(0, "ps")] == [(pid, space)]


def test_ping_pong_waits_for_messages_and_saves(site):
    site.begin("ping_pong", "--length", 1e4)
    report = site.profile()
    source = PROGRAMS / "ping_pong.c"
    (receive,) = waits(report, "receive")
    assert sorted(receive["which"]) == [1, 2]
    assert place(source, "ipc_receive(") in places(receive)
    assert place(source, "ipc_send(") in places(waits(report, "save")[0])
    assert report["time"]["messages"] > report["time"]["semaphores"] == 0 < report["time"]["saves"]
    assert not any(page["false_sharing"] for page in report["shared_pages"])


def test_the_farm_waits_for_its_locks_and_its_image(site):
    site.begin("farm", "--size", 0.01, "--length", 1e3, nodes=3)
    report = site.profile()
    source = PROGRAMS / "farm.c"
    (locks,) = waits(report, "take")
    assert {each["node"] for each in locks["processes"]} == {"node1", "node2"}
    assert place(source, "ipc_lock(") in places(locks)
    assert place(source, "survey_add(") in places(waits(report, "page")[0])
    assert not any(page["false_sharing"] for page in report["shared_pages"])


def test_the_stencil_waits_at_its_barrier_and_for_its_halos(site):
    site.begin("stencil", "--variant", "2d-zero", "--size", 0.05, "--length", 1e4, nodes=3)
    report = site.profile()
    assert place(PROGRAMS / "stencil.c", "ipc_change(set, step % 3, 0)") in places(waits(report, "zero")[0])
    assert waits(report, "page")[0]["sites"][0]["frames"][0]["function"] == "advance"


def test_one_job_is_chosen_by_its_space(site):
    words = ["run", "--dir", site.cluster.directory, "--space", "job", "--node", 0, "--", site.bin / "counters", 9, 0]
    site.count(0, 8)
    with subprocess.Popen([BIN / "keyspan", *map(str, words)], **PIPES) as job:
        try:
            read_line(job.stdout)
            assert [each["uid"] for each in site.profile(0, "--space", "job")["processes"]] == [0]
            assert [each["uid"] for each in site.profile(0, "--space", "default")["processes"]] == [ADA, ADA]
        finally:
            job.kill()


def test_a_long_sleep_counts_in_full_and_names_its_semaphore(site):
    site.start(ADA, 1, "sh", "-c", f'test -d /tmp && /bin/true && perl -e "{TAKE}"; true')
    (sleeper,) = eventually(lambda: site.ask(ADA, "blocked"))
    report = site.profile()
    assert [each["program"] for each in report["processes"]] == ["perl"]  # and not its shell
    (row,) = report["waits"]
    assert (row["program"], row["cause"], row["key"], row["which"], row["count"]) == ("perl", "take", 7, [1], 0)
    assert [(each["pid"], each["node"]) for each in row["processes"]] == [(sleeper["pid"], "node1")]
    assert row["seconds"] >= 2 and time_on(report, "node1")["semaphores"] == pytest.approx(1)
    for option, value, found in [
        ("--program", "perl", 1),
        ("--program", "python", 0),
        ("--pid", sleeper["pid"], 1),
        ("--pid", sleeper["pid"] + 1, 0),
    ]:
        assert len(site.ask(ADA, "profile", "--seconds", 0.1, option, value)["processes"]) == found, (option, value)


def test_a_sleep_on_a_named_semaphore_counts_as_waiting(site):
    script = """import ctypes
libc = ctypes.CDLL(None)
libc.sem_open.restype = ctypes.c_void_p
semaphore = ctypes.c_void_p(libc.sem_open(b"/never", 0o100, 0o600, 0))
print("open", flush=True)
libc.sem_wait(semaphore)"""
    assert read_line(site.start(ADA, 1, "env", "KEYSPAN_LOCKS=cluster", "/usr/bin/python3", "-c", script).stdout) == "open"

    def shows_it():
        report = site.profile()
        return waits(report, "lock") and 0.9 < time_on(report, "node1")["semaphores"] < 1.01

    eventually(shows_it)
    assert "python3 sleeps on a lock at offset" in site.text(ADA, "profile", "--seconds", 1)


def test_blocked_groups_like_sleepers(site):
    for node in (0, 1, 1, 2, 2):
        site.start(ADA, node, "perl", "-e", TAKE)
    site.start(0, 0, "perl", "-e", "msgrcv(msgget(8, 01600), $text, 8, 5, 0)")
    eventually(lambda: len(site.ask(0, "blocked")) == 6)
    assert {(each["uid"], each["user"], each["command"]) for each in site.ask(0, "blocked")} == {
        (ADA, str(ADA), "perl"),
        (0, "root", "perl"),
    }
    rows = sorted(line.split() for line in site.text(0, "blocked").splitlines()[1:])
    assert [row[:3] for row in rows] == [["1", "root", "perl"], ["5", str(ADA), "perl"]]
    assert rows[1][-2:] == ["2", "more"]


def test_blocked_tells_the_ways_of_receiving_apart(site):
    for kind, flags in [(5, 0), (5, 0o20000), (-5, 0), (-5, 0o20000), (0, 0o20000)]:
        site.start(ADA, 1, "perl", "-e", f"msgrcv(msgget(8, 01600), $text, 8, {kind}, {flags})")
    eventually(lambda: len(site.ask(ADA, "blocked")) == 5)
    rows = [re.search(r"^(\d+) .* 0x00000008 +(.+?)  ", line).groups() for line in site.text(ADA, "blocked").splitlines()[1:]]
    assert sorted(rows) == [("1", "a message of any type but 5"), ("1", "a message of type 5"), ("1", "any message"), ("2", "a message of type 5 or lower")]


def test_a_user_sees_their_own_sleepers_on_anothers_object_and_no_more(site):
    take = "$| = 1; semop(semget(4, 1, 01666), pack('s!3', 0, {}, 010000)); print qq(\\n); <STDIN>"
    read_line(site.start(ADA, 0, "perl", "-e", take.format(1)).stdout)
    for user in (ADA, BOB):
        site.start(user, 1, "perl", "-e", take.format(0))
    eventually(lambda: [len(each["holders"]) for each in site.ask(ADA, "blocked")] == [1, 1])
    assert [(each["uid"], each["key"], each["holders"], each["last_pid"]) for each in site.ask(BOB, "blocked")] == [(BOB, 4, [], 0)]


def test_listings_are_whole_though_they_come_in_parts(site):
    script = """$| = 1; msgget(0, 0600) for 1..20000; $set = semget(3, 200, 01600);
        for (1..100) { fork or do { semop($set, pack('s!*', map { $_, 1, 010000 } 0..199)); sleep; exit } }
        select(undef, undef, undef, 0.01) until semctl($set, 199, 12, 0) == 100;
        for $number (0..99) { fork or do { semop($set, pack('s!3', $number, 0, 0)); exit } }
        print qq(\\n); $busy = msgget(2, 01600); msgrcv($busy, $text, 1, 0, 04000) while 1"""
    job = site.cluster.start(0, [*site.acting_as(ADA), "perl", "-e", script], cwd="/", env=os.environ | {"KEYSPAN_SPACE": "big"}, **PIPES)
    read_line(job.stdout)
    eventually(lambda: len(site.ask(0, "blocked")) == 100)
    sleepers = site.ask(0, "blocked")
    assert sum(len(each["holders"]) for each in sleepers) < 5000
    assert {each["holder_count"] for each in sleepers} == {100} and site.text(ADA, "blocked").count("and 97 more") == 100
    assert site.ask(ADA, "top")["hot_objects"][0]["key"] == 2
    (space,) = [each for each in json.loads(site.text(0, "space", "list", "--json")) if each["name"] == "big"]
    assert (space["queues"], space["sets"], space["sleepers"]) == (20001, 1, 100)
    site.text(0, "space", "remove", "big")
    assert site.cluster.ask_agent(0, "objects")["objects"] == []


def test_a_user_sees_nobody_elses(site):
    site.count(0, 8)
    site.start(ADA, 1, "perl", "-e", TAKE)
    site.start(ADA, 2, "perl", "-e", "$id = semget(6, 1, 01666); semop($id, pack('s!3', 0, 0, 0)) while 1")

    def sees_all(user):
        top = site.ask(user, "top")
        keys = {row["key"] for row in top["hot_objects"]} | {page["key"] for page in top["pages"]["hot"]}
        return {6, 9} <= keys and top["calls"]["semop"]["per_second"] > 0 and site.ask(user, "blocked")

    eventually(lambda: sees_all(ADA) and sees_all(0))
    top = site.ask(BOB, "top")
    assert top["nodes_answering"] == 3
    assert (top["hot_objects"], top["pages"]["hot"], top["calls"]["semop"]["per_second"]) == ([], [], 0)
    assert {(node["processes"], node["bytes_sent_per_second"]) for node in top["busiest_nodes"]} == {(0, None)}
    assert "CALLS/S" in site.text(BOB, "top")
    assert site.ask(BOB, "blocked") == []
    assert site.profile(BOB)["processes"] == []
    assert {each["uid"] for each in site.profile(0)["processes"]} == {ADA}
    assert "only root" in run_checked(site.command(BOB, "status"), check=False).stderr


def test_a_profile_outlasts_a_node_and_ends_on_an_interrupt(site):
    site.start(ADA, 1, "perl", "-e", TAKE)
    eventually(lambda: site.ask(ADA, "blocked"))
    site.cluster.drill("crash", 2)
    words = map(str, site.command(ADA, "profile", "--seconds", 3600, "--json", "--node", 0))
    with subprocess.Popen(list(words), stdout=subprocess.PIPE) as profile:
        status = Path(f"/proc/{profile.pid}/status")
        eventually(lambda: int(status.read_text().partition("SigBlk:")[2].split()[0], 16) >> signal.SIGINT - 1 & 1)
        profile.send_signal(signal.SIGINT)
        report = json.loads(profile.communicate(timeout=60)[0])
    assert report["silent_nodes"] == ["node2"]
    assert report["waits"][0]["cause"] == "take"


def test_bad_options_are_refused(site):
    for options in (["--seconds", 0], ["--pid", "me"], ["--rows", 0]):
        done = run_checked(site.command(ADA, "profile", *options), check=False)
        assert (done.returncode, "see --help" in done.stderr) == (2, True)
