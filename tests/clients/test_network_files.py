"""A file that each machine caches follows the System V calls. tests/release/test_nfs.py has the kernel's own NFS."""

import os
import shlex
import subprocess
from pathlib import Path

import pytest
from localcluster import BIN, run_checked

HERE = Path(__file__).resolve().parent
DYNAMIC, STATIC = (BIN.parent / "tests/clients" / name for name in ["stacker", "stacker-static"])
ROUNDS = 10
both_ways = pytest.mark.parametrize("program", [DYNAMIC, STATIC], ids=["dynamic", "static"])
pytestmark = pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="this machine has no FUSE")


@pytest.fixture
def image(tmp_path):
    path = tmp_path / "image"
    path.write_bytes(bytes(8))
    return path


def on_client(image, script):
    """Each run has its own mount, and so its own cache."""
    mount = shlex.join(["/usr/bin/python3", str(HERE / "caching_client.py"), "/mnt", str(image)])
    return ["bash", "-ec", f"coproc {mount}; trap 'kill $!' EXIT; read -u $COPROC; {script}"]


def stack(cluster, image, key, program, ways, before=""):
    workers = []
    for turn, way in enumerate(ways):
        given = "7<>/mnt/image" if way == "inherited" else ""
        script = f"{before} {program} {way} /mnt/image {key} {turn} {ROUNDS} {given}"
        workers.append(cluster.start(turn, on_client(image, script), stderr=subprocess.PIPE))
    assert [(worker.communicate(timeout=120)[1], worker.returncode) for worker in workers] == [("", 0)] * 2
    return int.from_bytes(image.read_bytes()[:8], "little")


@both_ways
@pytest.mark.parametrize("way", ["early", "late", "inherited", "copy", "stdio", "reopen", "message", "poll", "exit", "kill"])
def test_no_addition_is_lost(cluster, image, key, program, way):
    assert stack(cluster, image, key, program, [way, way]) == 2 * ROUNDS


@pytest.mark.parametrize("options", [[], ["-static"]], ids=["dynamic", "static"])
def test_nor_through_a_fortran_unit(cluster, image, key, tmp_path, options):
    run_checked(["gfortran", *options, "-o", tmp_path / "stacker", HERE / "stacker.f90"])
    assert stack(cluster, image, key, tmp_path / "stacker", ["late", "late"]) == 2 * ROUNDS


def test_nor_in_a_large_file(cluster, image, key):
    os.truncate(image, 2 << 20)
    assert stack(cluster, image, key, DYNAMIC, ["late", "late"]) == 2 * ROUNDS


@both_ways
def test_appends_in_turn_are_all_kept(cluster, image, key, program):
    stack(cluster, image, key, program, ["append", "append"])
    assert image.read_bytes() == bytes(8) + b"x" * 2 * ROUNDS


@both_ways
def test_a_job_can_keep_its_caches(cluster, image, key, program):
    assert stack(cluster, image, key, program, ["late", "late"], before="KEYSPAN_FILES=cached") < 2 * ROUNDS


@both_ways
def test_a_write_that_failed_is_not_announced(cluster, image, key, program):
    Path(f"{image}.full").touch()
    done = cluster.run(0, on_client(image, f"{program} late /mnt/image {key} 0 1"), check=False)
    assert done.returncode == 125 and "the file's server has no room: /mnt/image" in done.stderr
    values = cluster.run(1, ["perl", "-e", f"print semctl(semget({key}, 0, 0), 1, 12, 0) + 0"])  # GETVAL
    assert values.stdout == "0"


def test_a_machine_reads_a_large_file_that_nobody_writes_once(cluster, image, key):
    os.truncate(image, 4 << 20)
    read = f"{DYNAMIC} read /mnt/image {key} 0"
    count = f"stat -c %s {image}.reads"
    script = f"{read} 1 >/dev/null; {count}; for _ in 1 2 3; do {read} 20 >/dev/null; done; {count}"
    first, last = map(int, cluster.run(0, on_client(image, script)).stdout.split())
    assert 0 < first == last
