"""`keyspan up`, `down`, `status` and `keygen`."""

import json
import os
import re
import signal

import pytest
from imaging_job import ImagingJob
from localcluster import BareKernel, LocalCluster, eventually
from support import *
from weather import inside


def one_line_failure(*arguments):
    done = keyspan(*arguments, check=False)
    assert done.returncode != 0 and done.stderr.count("\n") == 1, done.stderr
    return done.stderr


def processes_of(cluster):
    pids = [node[role] for node in cluster.status()["local"] for role in ["agent_pid", "warden_pid", "init_pid"]]
    return [*pids, int((cluster.directory / "network.pid").read_text().split()[0])]


@pytest.mark.parametrize("nodes, voters, copies", [(1, 1, 1), (2, 1, 2), (4, 3, 2), (16, 5, 2)])
def test_up_returns_a_cluster_at_rest(nodes, voters, copies):
    with LocalCluster(nodes) as cluster:
        status = cluster.status()
        members = status["nodes"]
        assert [(member["index"], member["state"]) for member in members] == [(i, "up") for i in range(nodes)]
        assert sum(member["voter"] for member in members) == voters
        assert sum(member["copies"] for member in members) == copies * status["shards"]["total"]
        assert all(member["copies"] > 0 for member in members)
        assert [status["shards"][trouble] for trouble in ["repairing", "waiting", "lost"]] == [0, 0, 0]
        for member in members:
            pid = int(cluster.run(member["index"], ["sh", "-c", "echo $$"]).stdout)
            assert 0 <= pid - member["first_pid"] < member["pid_count"]
        assert f"Nodes: {nodes} of {nodes} up" in cluster.keyspan("status").stdout


@pytest.mark.parametrize("text, copies", [("\ufefflease_ms = 4000\n", 2), ("  copies = 3\n", 3), ("'copies' = 2\n", 2)])
def test_a_council_of_one_takes_the_settings_as_they_were_written(tmp_path, text, copies):
    (tmp_path / "own.toml").write_text(text, encoding="utf-8")
    with LocalCluster(3, ["--voters", 1, "--config", tmp_path / "own.toml"]) as cluster:
        total = cluster.status()["shards"]["total"]
        eventually(lambda: sum(member["copies"] for member in cluster.status()["nodes"]) == copies * total)


def test_a_bad_setting_is_named_by_its_own_line(tmp_path):
    (tmp_path / "own.toml").write_text("lease_ms = 4000\ncolour = 1\n")
    try:
        assert ":2: unknown key" in one_line_failure("up", "--nodes", 2, "--dir", tmp_path / "c", "--config", tmp_path / "own.toml")
    finally:
        keyspan("down", "--dir", tmp_path / "c", check=False)


def test_the_imaging_job_gives_the_bare_kernels_image(folder):
    job = ImagingJob(workers=6, model_mb=16, shots=24, receivers=4)
    job.write_model(folder)
    with LocalCluster(3) as cluster, BareKernel(3) as kernel:
        ours, reference = job.run(cluster, folder, "ours", timeout=600), job.run(kernel, folder, "reference")
    assert ours.image_sha256 == reference.image_sha256


def test_undo_is_visible_everywhere_when_run_returns():
    with LocalCluster(3) as cluster:
        for turn in range(30):
            assert cluster.run(turn % 3, [SUBJECT, "semaphore", "raise-with-undo"]).stdout == "1\n"


def test_clusters_on_one_machine_share_nothing():
    with LocalCluster(1) as one, LocalCluster(1) as other:
        one.run(0, ["ipcmk", "-Q"])
        assert ["0x" in cluster.run(0, ["ipcs", "-q"]).stdout for cluster in [one, other]] == [True, False]


@pytest.mark.parametrize("first", [None, signal.SIGKILL, signal.SIGSTOP])
def test_down_leaves_nothing(folder, monkeypatch, first):
    monkeypatch.delenv("KEYSPAN_KEEP_DIR", raising=False)
    with LocalCluster(3) as cluster:
        spinner = Spinner(cluster, 1, folder)
        cgroup = cgroup_of(spinner.pid)
        processes = processes_of(cluster)
        for pid in processes if first else []:
            try:
                os.kill(pid, first)
            except ProcessLookupError:
                pass
        cluster.keyspan("down")
        assert all(map(is_dead, [*processes, spinner.pid]))
        assert not cgroup.exists() and not cluster.directory.exists()
        assert "was killed" in spinner.last_words()


def test_packets_are_delayed_and_lost_until_down(monkeypatch):
    monkeypatch.delenv("KEYSPAN_KEEP_DIR", raising=False)
    probe = """if True:
        import socket, time
        ends = socket.socket(type=socket.SOCK_DGRAM); ends.bind(("127.9.0.1", 0)); ends.settimeout(10)
        began = time.monotonic()
        for number in range(200): ends.sendto(b"%d" % number, ends.getsockname())
        numbers = [int(ends.recv(9))]; first = time.monotonic() - began
        while numbers[-1] != -1: ends.sendto(b"-1", ends.getsockname()); numbers.append(int(ends.recv(9)))
        print(first, len(numbers) - 1)
    """
    with LocalCluster(1, ["--delay-ms", 20, "--loss", 10]) as cluster:
        seconds, arrived = map(float, run_checked(inside(cluster, "/usr/bin/python3", "-c", probe)).stdout.split())
        assert seconds >= 0.02 and 100 < arrived < 200
        carrier = int((cluster.directory / "weather.pid").read_text().split()[0])
        cluster.keyspan("down")
        assert is_dead(carrier) and not cluster.directory.exists()


def test_a_long_folder_with_other_files_in_it(folder, monkeypatch):
    monkeypatch.delenv("KEYSPAN_KEEP_DIR", raising=False)
    place = folder / ("long name " * 20) / ("x" * 200)
    place.mkdir(parents=True)
    (place / "mine").touch()
    keyspan("up", "--nodes", 1, "--dir", place)
    try:
        assert "already up" in one_line_failure("up", "--nodes", 1, "--dir", place)
        assert keyspan("run", "--dir", ".", "--node", 0, "--", SUBJECT, "semaphore", "read", cwd=place).stdout == "0\n"
        assert json.loads(keyspan("status", "--dir", place, "--json").stdout)["serving"]
        assert "nodes 0 to 0" in one_line_failure("run", "--dir", place, "--node", 1, "--", "true")
    finally:
        keyspan("down", "--dir", place)
    assert os.listdir(place) == ["mine"]


def test_up_takes_over_no_file(folder):
    (folder / "node0").mkdir()
    assert "in the way" in one_line_failure("up", "--nodes", 1, "--dir", folder)
    keyspan("down", "--dir", folder)
    assert os.listdir(folder) == ["node0"]


def test_settings_reach_the_nodes_and_bad_ones_are_named(folder):
    config = folder / "settings.toml"
    config.write_text("leese_ms = 5000\n")
    assert "leese_ms" in one_line_failure("up", "--nodes", 3, "--dir", folder / "cluster", "--config", config)
    config.write_text("[limits]\nmsgmax = 12345\n")
    with LocalCluster(2, ["--config", config]) as cluster:
        assert cluster.run(1, ["cat", "/proc/sys/kernel/msgmax"]).stdout == "12345\n"


def test_mistakes_get_one_line(folder):
    assert "--nodes" in one_line_failure("up", "--nodes", 0, "--dir", folder)
    assert "keyspan up" in one_line_failure("status", "--dir", folder)
    assert "start keyspand" in one_line_failure("status", "--run-dir", folder)
    assert "--node" in one_line_failure("run", "--dir", folder, "--", "true")
    assert "name a program" in one_line_failure("run")


def test_keygen(folder):
    keys = [folder / "one", folder / "other"]
    for key in keys:
        keyspan("keygen", key)
        assert re.fullmatch("[0-9a-f]{64}\n", key.read_text()) and key.stat().st_mode & 0o777 == 0o600
    first = keys[0].read_text()
    assert "exists" in one_line_failure("keygen", keys[0])
    assert keys[0].read_text() == first != keys[1].read_text()
