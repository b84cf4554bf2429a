"""A profile names the cause of each way to be slow, and `keyspan run --profile` prints one at a job's end."""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from depthmig_job import DepthmigJob
from localcluster import LocalCluster, eventually, run_checked
from support import HELPERS, PIPES, read_line

SOURCE = Path(__file__).with_name("slow_ways.c")
CALL = "$id = semget(7, 1, 01600); semop($id, pack('s!3', 0, 0, 0));"


@pytest.fixture
def cluster():
    with LocalCluster(3) as local:
        yield local


def line_of(text):
    (line,) = (number for number, each in enumerate(SOURCE.read_text().splitlines(), 1) if text in each)
    return line


def await_profile(cluster, way, *phrases):
    """A busy machine can hide a cause for a while."""
    assert read_line(cluster.start(0, [HELPERS / "slow_ways", way], **PIPES).stdout) == "slow"

    def has_all():
        text = " ".join(cluster.keyspan("profile", "--seconds", 1).stdout.split())
        print(text)
        return all(phrase in text for phrase in phrases)

    eventually(has_all)


def test_a_busy_handler_is_named_with_its_signal(cluster):
    await_profile(cluster, "handler", "handler for SIGALRM", "on_tick (slow_ways.c:", "Remedy: Make the signal rarer")


@pytest.mark.parametrize("way, cause, mark", [("scatter", "their addresses depend on shared data", "THE SCATTERED STORE"),
                                              ("improve", "a test of the data decides whether they happen", "THE TEST")])
def test_stores_that_cannot_be_foreseen_are_named_with_the_obstacle(cluster, way, cause, mark):
    await_profile(cluster, way, f"{cause}. That is in {way} (slow_ways.c:{line_of(mark)})", "--saves lazy")


def test_a_contended_lock_is_named(cluster):
    await_profile(cluster, "lock", "Why processes slept", "take_turns", "The lock is contended")


def test_a_masters_serial_calls_are_named():
    with LocalCluster(3, ["--delay-ms", 2]) as slow:
        await_profile(slow, "master", "a master that makes its calls one after another", "Hand out larger tasks")


def test_a_full_queue_is_named(cluster):
    await_profile(cluster, "flood", "The queue is full")


def test_sends_that_are_only_slow_are_not_blamed_on_a_full_queue():
    with LocalCluster(3, ["--delay-ms", 25]) as slow:
        await_profile(slow, "send", "The queue had room")


def test_a_status_page_is_named(cluster):
    for node in range(3):
        assert read_line(cluster.start(node, [HELPERS / "counters", 9, 64 * node], **PIPES).stdout) == "counting"
    eventually(lambda: "each visit to it" in " ".join(cluster.keyspan("profile", "--seconds", 1).stdout.split()))


def test_a_runs_profile_has_its_spread_workers_and_no_other_space(cluster, folder):
    other = cluster.start(1, ["perl", "-e", f"$| = 1; {CALL} print qq(\\n); <STDIN>"], **PIPES)
    read_line(other.stdout)
    DepthmigJob(workers=3, passes=1, shots=30).run(cluster.with_run_options("--profile", "--space", "job"), folder)
    summary = (folder / "log").read_text().partition("keyspan: the profile of key space job\n")[2]
    nodes = re.findall(r"^migworker \d+ on (node\d)", summary, re.MULTILINE)
    assert len(nodes) == 3 and len(set(nodes)) > 1
    assert "the job's time" in summary and "perl" not in summary


def test_a_profiled_job_has_its_own_output_status_variables_and_descriptors(cluster):
    script = CALL + "print join(' ', (grep /KEYSPAN/, sort keys %ENV), glob('/proc/self/fd/*')); exit 3"
    plain, profiled = (each.run(0, ["perl", "-e", script], check=False) for each in (cluster, cluster.with_run_options("--profile")))
    assert (profiled.returncode, profiled.stdout) == (3, plain.stdout)
    assert "keyspan: the profile of key space default" in profiled.stderr


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_a_signal_for_the_job_leaves_no_profiler(cluster, number):
    words = cluster.with_run_options("--profile").command(0, ["perl", "-e", f"$| = 1; $SIG{{INT}} = 'DEFAULT'; {CALL} print qq(\\n); <STDIN>"])
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, start_new_session=True) as job:
        read_line(job.stdout)
        os.killpg(job.pid, number)
        job.wait(60)
        errors = job.communicate(timeout=60)[1]  # ends only when the profiler has
    assert (job.returncode, "the profile of" in errors) == (-number, number == signal.SIGINT)


def test_metrics_give_each_key_spaces_waits(cluster):
    job = cluster.with_run_options("--space", "survey-7.a").start(0, [HELPERS / "slow_ways", "scatter"], **PIPES)
    read_line(job.stdout)
    cluster.run(0, ["perl", "-e", CALL])
    host = cluster.status()["nodes"][0]["address"].partition(":")[0]
    holder = (cluster.directory / "network.pid").read_text().split()[0]
    fetch = f"import http.client as h; c = h.HTTPConnection('{host}', 7461, timeout=25); c.request('GET', '/metrics'); print(c.getresponse().read().decode())"

    def waits():
        metrics = run_checked(["nsenter", f"--net=/proc/{holder}/ns/net", sys.executable, "-c", fetch]).stdout
        found = re.findall(r'^keyspan_space_wait_seconds_total{space="(.*)",cause="(.*)"} (.*)', metrics, re.MULTILINE)
        return {(space, cause) for space, cause, seconds in found if float(seconds) > 0}

    expected = {("default", "calls"), *(("survey-7.a", cause) for cause in ("calls", "pages", "saves"))}
    eventually(lambda: waits() == expected)
