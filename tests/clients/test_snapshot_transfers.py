"""Snapshots beside direct reads, which pin a segment's pages one after another."""

import os
import sys
import tempfile

import pytest
from localcluster import LocalCluster
from support import PIPES, read_line

PART = 8 << 20
LOADERS = 9
LOADER = f"""
import ctypes, os, select, sys
libc, (slot, buffers) = ctypes.CDLL(None), map(int, sys.argv[2:])
libc.shmat.restype = ctypes.c_long
start = libc.shmat(libc.shmget(1, {LOADERS * PART}, 0o1600), None, 0) + slot * {PART}
size = {PART} // buffers
parts = [(ctypes.c_char * (size - 4096)).from_address(start + each * size) for each in range(buffers)]
file = os.open(sys.argv[1], os.O_RDONLY | os.O_DIRECT)
print(whole := os.preadv(file, parts, 0), flush=True)
while not select.select([0], [], [], 0)[0]:
    assert os.preadv(file, parts, 0) == whole
"""
SCRATCHERS = """use IPC::SysV qw(shmat shmdt memwrite); fork; fork;
while (1) {
    $at = shmat($id = shmget(0, 4096, 0600), undef, 0);
    memwrite($at, $_, 0, 8), select undef, undef, undef, 0.001 for 1 .. 20 + rand 40;
    shmdt $at; shmctl $id, 0, 0;
}"""
DIGEST = f"use Digest::MD5 'md5_hex'; shmread(shmget(1, 0, 0), $all, 0, {LOADERS * PART}) or die; print md5_hex $all"


@pytest.mark.parametrize("buffers", [1, 16, 256])
def test_a_job_that_reads_directly_without_pause_is_saved(tmp_path, buffers):
    with LocalCluster(3) as cluster, tempfile.NamedTemporaryFile(dir="/var/tmp") as traces:
        traces.write(os.urandom(PART))
        traces.flush()
        loaders = [cluster.start(slot % 3, [sys.executable, "-c", LOADER, traces.name, slot, buffers], **PIPES)
                   for slot in range(LOADERS)]
        assert [int(read_line(loader.stdout)) for loader in loaders] == [PART - 4096 * buffers] * LOADERS
        for _ in range(3):
            print(cluster.keyspan("space", "snapshot", "default", tmp_path / "saved", "--wait", 50).stdout)
        for loader in loaders:
            loader.communicate(timeout=60)
            assert loader.returncode == 0
        cluster.keyspan("space", "restore", tmp_path / "saved", "--as", "copy", "--renumber")
        restored = cluster.keyspan("run", "--node", 0, "--space", "copy", "--", "perl", "-e", DIGEST).stdout
        assert restored == cluster.run(0, ["perl", "-e", DIGEST]).stdout


def test_a_later_try_does_not_wait_for_the_writers_of_new_segments(tmp_path):
    with LocalCluster(3) as cluster:
        for node in [0, 1, 2] * 3:
            cluster.start(node, ["perl", "-e", SCRATCHERS])
        holds = "$| = 1; semop(semget(0, 1, 0600), pack 's3', 0, 1, 0x1000) or die; print qq(held\\n); sleep 2"
        read_line(cluster.start(0, ["perl", "-e", holds], **PIPES).stdout)
        cluster.keyspan("space", "snapshot", "default", tmp_path / "saved", "--unlocked", "--wait", 50)
