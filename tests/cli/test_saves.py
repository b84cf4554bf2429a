"""A job's choice of strict or lazy saves, and the advice that it gets."""

import json
import os
import subprocess
import sys

import pytest
from localcluster import LocalCluster, run_checked
from support import PIPES, read_line

CREATE = """
#include <stdlib.h>
#include <sys/shm.h>
int main(int count, char** words) { return shmget(atoi(words[1]), 4096, IPC_CREAT | 0600 | atoi(words[2])) < 0; }
"""

# Each release saves the pages that it then writes again.
REWRITER = """
import ctypes, random
libc = ctypes.CDLL(None)
libc.shmat.restype = ctypes.POINTER(ctypes.c_uint64)
words = libc.shmat(libc.shmget(9, 1 << 20, 0o1600), None, 0)
semaphore = libc.semget(0, 1, 0o600)
print("began", flush=True)
while True:
    for change in (1, -1):
        for page in random.sample(range(0, 256, 4), 8):
            words[page * 512] += 1
        libc.semop(semaphore, (ctypes.c_short * 3)(0, change, 0), 1)
"""


def lazy_keys(cluster):
    top = json.loads(cluster.keyspan("top", "--json", "--interval", "0.1").stdout)
    return {segment["key"] for segment in top["lazy_segments"]}


@pytest.mark.parametrize("linking, default", [("-static", "strict"), ("-pie", "strict"), ("-pie", "lazy")])
def test_the_creator_chooses(tmp_path, linking, default):
    create = tmp_path / "create"
    subprocess.run(["gcc", linking, "-o", create, "-xc", "-"], input=CREATE, text=True, check=True)
    (tmp_path / "config.toml").write_text("pages.strict_saves = false\n" if default == "lazy" else "")
    with LocalCluster(2, ["--config", tmp_path / "config.toml"]) as cluster:

        def run(*words, variable=""):
            command = cluster.command(0, [])
            environment = {**os.environ, "KEYSPAN_SAVES": variable}
            words = [*command[: command.index("--")], *words]
            return subprocess.run(list(map(str, words)), env=environment, capture_output=True, text=True, timeout=120)

        for result in [
            run("--saves", "lazy", "--", create, 1, 0),
            run("--", create, 2, 0, variable="lazy"),
            run("--saves", "strict", "--", create, 3, 0, variable="lazy"),
            run("--", create, 4, 0),
            run("--", create, 5, 3 << 22),  # flags that Linux ignores
            run("--saves", "strict", "--", create, 1, 0),  # these two exist
            run("--saves", "lazy", "--", create, 3, 0),
        ]:
            assert (result.returncode, result.stderr) == (0, "")
        for result in [
            run("--saves", "fast", "--", create, 6, 0),
            run("--", create, 6, 0, variable="fast"),
            run("--", "env", "KEYSPAN_SAVES=fast", create, 6, 0),
        ]:
            assert result.returncode != 0 and "strict" in result.stderr and "lazy" in result.stderr
        assert lazy_keys(cluster) == ({1, 2, 4, 5} if default == "lazy" else {1, 2})
        assert "LAZY SEGMENT" in cluster.keyspan("top", "--once", "--interval", "0.1").stdout


@pytest.mark.parametrize("linking", ["-static", "-pie"])
def test_a_choice_outlasts_a_change_of_user_and_a_strict_one_the_environment(tmp_path, linking):
    create = tmp_path / "create"
    source = "#include <unistd.h>" + CREATE.replace("return", "return setuid(61003) || (count > 3 && clearenv()) ||")
    subprocess.run(["gcc", linking, "-o", create, "-xc", "-"], input=source, text=True, check=True)
    (tmp_path / "config.toml").write_text("pages.strict_saves = false\n")
    with LocalCluster(2, ["--config", tmp_path / "config.toml"]) as cluster:
        for words in [
            ["--saves", "strict", "--", create, 1, 0],
            ["--saves", "strict", "--", "env", "-i", create, 2, 0],
            ["--saves", "strict", "--", create, 3, 0, "clears"],
            ["--", "env", "KEYSPAN_SAVES=strict", "sh", "-c", f"env -i {create} 4 0; true"],
            ["--saves", "strict", "--", "env", "KEYSPAN_SAVES=lazy", create, 5, 0],
            ["--", "env", "-i", create, 6, 0],
        ]:
            cluster.keyspan("run", "--node", 0, *words)
        assert lazy_keys(cluster) == {5, 6}


@pytest.mark.parametrize("limit", ["unlimited", "600"])
def test_a_daemon_with_no_environment_keeps_its_jobs_strict_saves(tmp_path, limit):
    create = tmp_path / "create"
    subprocess.run(["gcc", "-o", create, "-xc", "-"], input=CREATE, text=True, check=True)
    (tmp_path / "config.toml").write_text("pages.strict_saves = false\n")
    script = f"(while kill -0 $$ 2>/dev/null; do sleep 0.01; done; {create} $0 0; echo $?) &"
    with LocalCluster(2, ["--config", tmp_path / "config.toml"]) as cluster:
        for key, saves in [(1, "strict"), (2, "lazy")]:
            job = cluster.command(0, ["env", "-i", "sh", "-c", script, key])
            done = run_checked(["prlimit", f"--cpu={limit}", *job], env={**os.environ, "KEYSPAN_SAVES": saves})
            assert done.stdout.endswith("0\n")
        assert lazy_keys(cluster) == {2}


def test_a_slow_job_is_told_and_its_profile_names_the_release():
    with LocalCluster(3) as cluster:
        job = cluster.start(0, [sys.executable, "-c", REWRITER], **{**PIPES, "stderr": subprocess.PIPE})
        assert read_line(job.stdout) == "began"
        assert "--saves lazy" in read_line(job.stderr)
        report = json.loads(cluster.keyspan("profile", "--seconds", "2", "--json").stdout)
        (row,) = (row for row in report["waits"] if row["cause"] == "page")
        assert (row["rewrites"][0]["saved_by"], row["rewrites"][0]["program"]) == ("release", row["program"])
        assert f"saved for a release by {row['program']}" in cluster.keyspan("profile", "--seconds", "1").stdout
