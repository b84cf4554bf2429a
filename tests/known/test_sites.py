"""Open bugs that an operator meets. Each test states what should hold, and is expected to fail."""

import errno
import os
import resource
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from localcluster import BIN, LocalCluster, eventually, run_checked
from stage import PROGRAMS, answers, heavy, stage
from support import PATIENCE, PERL, PIPES, Spinner, comes_true, configured, is_dead, log, read_line, runs_no_further
from test_ends import VICTIM
from test_exits import Pinner
from test_known_issues import known
from test_leaving import agent_pid, attach, await_rest, fill_what_one_rack_holds
from test_outages import COUNCIL
from test_spaces import ADA, BOB, MAKE, open_site


def kilobytes(pid, field):
    return int(Path(f"/proc/{pid}/status").read_text().split(f"{field}:")[1].split()[0])


@heavy
@known("copied-log-freezes-running-cluster")
def test_a_running_cluster_goes_on_after_its_voters_restart_with_copied_logs():
    with LocalCluster(6) as cluster:
        await_rest(cluster, 6)
        for agent in [agent_pid(cluster, node) for node in range(3)]:
            os.kill(agent, signal.SIGSTOP)  # together, so that no seat passes on
        for node in range(3):
            cluster.drill("crash", node)
        for node in range(3):
            original = cluster.directory / f"node{node}/data/council.log"
            Path(shutil.copy(original, original.with_name("copy"))).replace(original)
            cluster.drill("restart", node)
        assert comes_true(lambda: cluster.ask_agent(0, "status")["serving"], 20)


@heavy
@known("last-listed-crash-freezes")
def test_programs_go_on_after_the_last_listed_machine_has_crashed_too():
    with LocalCluster(6) as cluster:

        def is_whole():
            status = cluster.ask_agent(5, "status")
            voters = [each["name"] for each in status["nodes"] if each["voter"] and each["state"] == "up"]
            return len(voters) == 3 and f"node{node}" not in voters

        for node in (0, 1):
            cluster.drill("crash", node)
            eventually(is_whole)
        cluster.drill("crash", 2)
        assert not comes_true(lambda: cluster.ask_agent(5, "status")["frozen"], 20)


@heavy
@known("early-leaver-leaves-four-seats")
def test_three_of_five_voters_go_on_after_a_drain_and_two_crashes(folder):
    def is_repaired(status):
        return sum(each["state"] == "up" for each in status["nodes"]) == 3 and not status["shards"]["repairing"]

    with LocalCluster(5, ["--voters", 5]) as cluster:
        Spinner(cluster, 1, folder)
        cluster.keyspan("drain", "--node", 1, "--no-wait")
        eventually(lambda: sum(each["voter"] for each in cluster.ask_agent(4, "status")["nodes"]) == 4)
        cluster.drill("crash", 0)
        eventually(lambda: is_repaired(cluster.ask_agent(4, "status")))
        cluster.drill("crash", 2)
        assert not comes_true(lambda: cluster.ask_agent(4, "status")["frozen"], 20)


@known("starved-node-kills-programs")
def test_a_node_whose_warden_is_late_keeps_its_programs_if_nobody_has_expelled_it(folder):
    with LocalCluster(3) as cluster:
        spinner, warden = Spinner(cluster, 2, folder), cluster.status()["local"][2]["warden_pid"]
        os.kill(warden, signal.SIGSTOP)
        cluster.drill("blackout")
        assert not comes_true(lambda: runs_no_further(spinner.pid), 20)


@heavy
@known("unjoinable-pair-expels", is_race=True)
def test_a_node_that_cannot_reach_every_other_is_expelled_only_once():
    with LocalCluster(5) as cluster:
        cluster.drill("cut", 4, "--from", "1,2,3")
        cluster.drill("cut", 3, "--from", 0)
        assert not comes_true(lambda: sum(log(cluster, node).count("error: expelled") for node in range(5)) > 1, 100)


@known("lasting-pin-stops-releases")
def test_a_page_that_stays_pinned_holds_up_no_other_process(tmp_path):
    with stage(tmp_path) as world:
        neighbour, counter = world.spawn(VICTIM), world.set(0)
        pinner = Pinner(world)
        neighbour.begin(f"semop({counter}, (0, 1, 0))")
        has_posted = answers(neighbour, 3)
        pinner.end("os._exit(0)")
        assert has_posted


@heavy
@known("overcommit-ends-agent", is_race=True)
def test_an_agent_that_is_refused_memory_within_its_budget_goes_on():
    """A limit on its data stands for another process that takes everything under strict overcommit."""
    with LocalCluster(1) as cluster:
        agent = agent_pid(cluster, 0)
        resource.prlimit(agent, resource.RLIMIT_CORE, (0, 0))
        resource.prlimit(agent, resource.RLIMIT_DATA, (1, 1))
        cluster.run(0, ["perl", "-e", "semget(0, 32000, 0600) // last for 1 .. 1000"], check=False, timeout=PATIENCE)
        assert not comes_true(lambda: is_dead(agent), 2)


@heavy
@known("attachments-outgrow-budget", is_race=True)
def test_a_million_attachments_keep_an_agent_within_its_budget(folder):
    with configured(folder, 3, "memory_mb = 256") as cluster:
        cluster.run(0, [BIN / "memory_mover", "crowd"], input="", timeout=5 * PATIENCE)
        assert kilobytes(agent_pid(cluster, 0), "VmHWM") < 256 << 10


@heavy
@known("crowds-stall-agent", is_race=True)
def test_an_agent_answers_promptly_while_a_crowd_begins_futex_waits():
    assert longest_answer_beside("waits") < 0.2


@heavy
@known("crowds-stall-agent", is_race=True)
def test_an_agent_answers_promptly_after_a_crash_with_millions_of_undo_lists():
    holders = 900
    script = "@sets = map { semget(0, 1, 0600) } 1 .. 2000; for (1 .. shift) { fork and next; semop($_, pack 's3', 0, 1, SEM_UNDO) or die for @sets; syswrite STDOUT, $/; sleep } sleep"
    with LocalCluster(3) as cluster:
        job = cluster.start(2, ["perl", "-MIPC::SysV=SEM_UNDO", "-e", script, holders], stdout=subprocess.PIPE)
        if job.stdout.read(holders) != "\n" * holders:
            pytest.fail("the holders ended")
        cluster.drill("crash", 2)
        assert longest_answer(cluster, 10) < 0.2


@heavy
def test_an_agent_answers_promptly_while_it_lists_a_crowd():
    assert longest_answer_beside("processes") < 0.2


def longest_answer(cluster, seconds):
    """A node that is silent for 0.2 s is suspected."""
    longest, end = 0.0, time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        cluster.ask_agent(0, "status")
        longest = max(longest, time.monotonic() - began)
    return longest


def longest_answer_beside(crowd):
    with LocalCluster(3) as cluster:
        job = cluster.start(0, [PROGRAMS / "known-crowd", crowd], **PIPES)
        read_line(job.stdout)
        with subprocess.Popen([BIN / "keyspan", "ps", "--dir", cluster.directory, "--node", "1"], stdout=subprocess.DEVNULL):
            return longest_answer(cluster, 5)


@heavy
@known("waiting-hog-kills-bystander", is_race=True)
def test_a_small_job_outlasts_a_hog_that_has_filled_the_last_machine_of_a_rack(folder):
    with configured(folder, 8, "memory_mb = 256", "--domains", 2) as cluster:
        await_rest(cluster, 8)
        for node in (3, 5, 7):
            cluster.drill("crash", node)
        await_rest(cluster, 5)
        fill_what_one_rack_holds(cluster)
        eventually(lambda: cluster.ask_agent(1, "activity")["gauges"]["memory_rationing"], 2 * PATIENCE)
        time.sleep(5)
        small = cluster.start(2, ["setpriv", f"--reuid={ADA}", *PERL, "$at = shmat(shmget(0, 40 << 20, 0600), undef, 0); memwrite($at, 'x' x 4096, $_ << 12, 4096) for 0 .. 10239"])
        assert comes_true(lambda: small.poll() == 0, 15)


@known("snapshot-owner-cannot-restore")
def test_an_owner_can_restore_the_snapshot_that_they_could_take(folder):
    for site in open_site(3):
        saved = site.keyspan.with_name("saved")
        saved.mkdir()
        os.chown(saved, BOB, BOB)
        site.space("create", "team", user=BOB)
        site.space("allow", "team", "--users", ADA, user=BOB)
        site.perl("team", 0, MAKE, user=ADA)
        site.space("snapshot", "team", saved, user=BOB)
        assert site.space("restore", saved, "--as", "again", "--renumber", user=BOB, check=False).stderr == ""


@known("full-run-folder-refuses-job")
def test_a_job_enters_a_new_space_while_the_run_folder_is_full():
    with LocalCluster(1) as cluster:
        agent = ["nsenter", "--mount", "--target", agent_pid(cluster, 0)]
        limits = cluster.directory / "node0/run/private/limits"
        run_checked([*agent, "sh", "-c", 'mount --mkdir -t tmpfs -o size=4k full "$0" && echo >"$0/filler"', limits])
        try:
            assert cluster.run(0, ["true"], env=os.environ | {"KEYSPAN_SPACE": "new"}, check=False).stderr == ""
        finally:
            run_checked([*agent, "umount", "--lazy", limits])


def test_a_job_can_grow_to_most_of_the_room_that_the_manual_gives(folder):
    grow(folder, rewrites=False)


@known("early-sigbus-near-full", is_race=True)
def test_a_job_can_grow_as_far_after_it_has_rewritten_scattered_pages(folder):
    grow(folder, rewrites=True)


def grow(folder, rewrites):
    room = int(0.6 * (256 - 80) * 3 / 2) << 8  # in pages
    first, more = room * 60 // 100, room * 25 // 100
    with configured(folder, 4, "memory_mb = 256") as cluster:
        await_rest(cluster, 4)
        assert cluster.run(0, [BIN / "memory_hog", "fill", 1, first, 1]).stdout.split()[1] == "ok"
        if rewrites:
            cluster.run(0, [*PERL, f"$at = shmat(shmget(1, 0, 0), undef, 0); $_ % 8 and memwrite($at, 'x', $_ << 12, 1) for 0 .. {first - 1}"])
        assert cluster.run(0, [BIN / "memory_hog", "fill", 2, more, 1]).stdout.split()[1] == "ok"


@known("full-snapshot-does-not-restore", is_race=True)
def test_a_queue_that_took_all_the_room_beside_a_quota_is_restored(tmp_path):
    (tmp_path / "small.toml").write_text("memory_mb = 300\n")
    for site in open_site(4, "--config", tmp_path / "small.toml"):
        await_rest(site.cluster, 4)
        site.space("create", "a", "--limit", "msgmax=1M,msgmnb=400M")
        site.space("create", "b", "--memory", "100M")
        site.perl("a", 0, "1 while msgsnd(msgget(1, 01600), pack('q', 1) . 'x' x 1e6, 04000)")
        site.cluster.keyspan("shutdown", "--save", tmp_path / "all")
    for site in open_site(4, "--config", tmp_path / "small.toml"):
        await_rest(site.cluster, 4)
        restored = site.space("restore", tmp_path / "all", check=False)
    assert restored.stderr == ""


class TestLostShards:
    @pytest.fixture(scope="class")
    def cluster(self):
        with LocalCluster(5) as cluster:
            cluster.run(0, ["perl", "-e", "semget(0, 1, 0600) // die for 1 .. 1024"])
            await_rest(cluster, 5)
            cluster.drill("cut", 3, 4)
            for node in (3, 4):
                cluster.drill("restart", node)
            cluster.drill("heal")
            eventually(lambda: cluster.ask_agent(0, "status")["shards"]["lost"])
            yield cluster

    def test_the_list_of_spaces_says_that_it_leaves_them_out(self, cluster):
        assert "lost" in cluster.keyspan("space", "list", "--node", 0, check=False).stderr

    @pytest.mark.parametrize("option", ["-us", "-uq", "-um"])
    def test_the_totals_of_ipcs_say_that_they_are_not_whole(self, cluster, option):
        assert "a shard is lost" in cluster.run(0, ["ipcs", option]).stderr

    @pytest.mark.parametrize(("call", "totals"), [("semctl(0, 0,", 19), ("msgctl(0,", 12), ("shmctl(0,", 14)], ids=["sem", "msg", "shm"])
    def test_the_totals_give_eio_and_the_limits_still_answer(self, cluster, call, totals):
        ask = f"$info = 'x' x 256; print {call} $_, unpack('J', pack('p', $info))) ? 'ok' : $! + 0, ' ' for {totals}, 3"
        assert cluster.run(0, ["perl", "-e", ask]).stdout.split() == [str(errno.EIO), "ok"]
