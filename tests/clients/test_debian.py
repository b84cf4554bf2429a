"""Debian's own System V clients, unmodified, with their parties on different nodes."""

import re
import subprocess
from pathlib import Path

import pytest
from localcluster import run_checked

HERE = Path(__file__).parent
ROUNDS = 150


def check_tally(cluster, key, program):
    """An adder on each node sums under a lock in a segment, and ends holding the lock. A reader waits for all."""
    reader = cluster.start(1, [*program, key, "read", 0], stdout=subprocess.PIPE)
    adders = [cluster.start(node, [*program, key, "add", ROUNDS]) for node in range(3)]
    assert [adder.wait(120) for adder in adders] == [0, 0, 0]
    assert int(reader.communicate(timeout=120)[0]) == 3 * sum(range(ROUNDS + 1))
    assert reader.returncode == 0


@pytest.mark.parametrize("program, script", [("php", "tally.php"), ("/usr/bin/python3", "tally.py"), ("perl", "tally.pl")])
def test_scripts(cluster, key, program, script):
    check_tally(cluster, key, [program, HERE / script])
    assert f"{key:#010x}" not in cluster.run(2, ["ipcs"]).stdout


@pytest.mark.parametrize("linking", [[], ["-static"]], ids=["dynamic", "static"])
def test_gfortran(cluster, key, tmp_path, linking):
    run_checked(["gfortran", "-O2", *linking, HERE / "tally.f90", "-o", "tally"], cwd=tmp_path)
    check_tally(cluster, key, [tmp_path / "tally"])


def test_fakeroot_remembers_an_owner_for_other_nodes(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("FAKEROOTDONTTRYCHOWN", "1")  # as root, it would really change the owner
    file = tmp_path / "file"
    file.touch()
    script = f'chown 123:456 {file} && echo "$FAKEROOTKEY" "$LD_LIBRARY_PATH" && read line'
    session = cluster.start(0, ["fakeroot-sysv", "sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    session_key, libraries = session.stdout.readline().split()
    joined = ["env", f"FAKEROOTKEY={session_key}", f"LD_LIBRARY_PATH={libraries}", "LD_PRELOAD=libfakeroot-sysv.so"]
    assert cluster.run(1, [*joined, "stat", "-c", "%u:%g", file]).stdout == "123:456\n"
    cluster.run(2, [*joined, "chown", "77", file])
    assert cluster.run(1, [*joined, "stat", "-c", "%u:%g", file]).stdout == "77:456\n"
    assert file.stat().st_uid == 0
    session.communicate("\n", timeout=60)
    assert session.returncode == 0


@pytest.mark.parametrize("stressor, operations", [("msg", 3000), ("sem-sysv", 2000), ("shm-sysv", 16)])
def test_stress_ng(cluster, tmp_path, stressor, operations):
    command = ["stress-ng", f"--{stressor}", 1, f"--{stressor}-ops", operations, "--verify", "--metrics-brief"]
    options = dict(cwd=tmp_path, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    for run in [cluster.start(node, [*command, "--timeout", 600], **options) for node in range(3)]:
        output = run.communicate(timeout=650)[0]
        assert run.returncode == 0 and "fail:" not in output and "skipping" not in output, output
        assert int(re.search(rf"\] {stressor} +(\d+)", output)[1]) >= operations, output


@pytest.mark.parametrize("make, kind, detail", [(["-M", 12345], "-m", "bytes=12345"), (["-S", 7], "-s", "nsems = 7"), (["-Q"], "-q", "qbytes=16384")])
def test_ipcmk_ipcs_and_ipcrm(cluster, make, kind, detail):
    made = cluster.run(0, ["ipcmk", *make, "-p", "0640"]).stdout.split()[-1]
    listed = rf"(?m)^0x[0-9a-f]{{8}} {made} +root +640"
    assert re.search(listed, cluster.run(1, ["ipcs", kind]).stdout)
    assert detail in cluster.run(1, ["ipcs", kind, "-i", made]).stdout
    cluster.run(2, ["ipcrm", kind, made])
    assert not re.search(listed, cluster.run(0, ["ipcs", kind]).stdout)
