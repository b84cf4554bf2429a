"""A tool that lists processes says so if it has missed one of its job on another node, and only then."""

import os
import shutil
import subprocess

import pytest
from localcluster import eventually

JOB = os.environ | {"KEYSPAN_SPACE": "searches"}


@pytest.fixture(scope="module")
def worker(cluster, tmp_path_factory):
    """The pid of a program on node 1."""
    program = shutil.copy(shutil.which("perl"), tmp_path_factory.mktemp("bin") / "migrate-shots")
    command = cluster.command(1, [program, "-e", '$| = 1; semget 1, 0, 0; print "$$\\n"; <STDIN>'])
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=JOB) as process:
        yield process.stdout.readline().strip()
    cluster.keyspan("space", "remove", JOB["KEYSPAN_SPACE"])


def messages(cluster, node, script, env=JOB):
    return cluster.run(node, ["sh", "-c", script], env=env, check=False, cwd="/").stderr.splitlines()


@pytest.mark.parametrize("script", ["pgrep migrate", "pgrep grate-shot", "pgrep -x migrate-shots", "pgrep 'migrate-.*s'", "ps -C migrate-shots,stacker", "pgrep -f 'migrate-shots -e'", "pgrep -u 0 '^migrate-shots$'", "pidof -s migrate-shots", "ps -ef", "ps aux", "ps -o pid= -C migrate-shots"])
def test_a_search_that_misses_a_program_says_so(cluster, worker, script):
    [line] = eventually(lambda: messages(cluster, 0, script))  # a node that answers late is left out
    assert "other nodes" in line


@pytest.mark.parametrize("script", [
    "pgrep stacker", "pgrep -P $$ migrate", "ps", "ps -p {}", "ps -opid,etime --ppid $$", "ls /proc",
    "pgrep migrate-stack", "pgrep -x migrate", "pgrep '^migrate$'", "pidof migrate", "ps -C shots",
    "setpriv --reuid=65534 --regid=65534 --clear-groups ps -ef",
])
def test_one_that_is_about_other_processes_is_silent(cluster, worker, script):
    assert messages(cluster, 0, script.format(worker)) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: search-warns-needlessly")
def test_so_is_one_for_another_users_processes(cluster, worker):
    for _ in range(10):  # a node that answers late is left out
        assert messages(cluster, 0, "ps -u 65534") == []


def test_so_is_one_on_the_programs_node_or_in_another_space(cluster, worker):
    assert messages(cluster, 1, "ps -ef") == messages(cluster, 0, "pgrep migrate", os.environ) == []
