"""The council's disks are emptied, put back in time, or full."""

import errno
import shutil
import subprocess
from pathlib import Path

import pytest
from recording import BIN


def depend_on(run, voter):
    """Crashes another voter of three, so that no election or lease succeeds without this one."""
    run.await_voters()
    other = run.leader() if run.leader() != voter else run.witness(voter)
    run.crash(other)
    return other


def test_a_voter_returns_with_an_empty_disk(scenario):
    run = scenario(nodes=3)
    voter = run.leader()
    run.crash(voter)
    run.restart(voter, "--wipe")
    run.rejoin(voter)
    other = depend_on(run, voter)
    run.verdict(killed=[voter, other])


def test_a_voter_returns_with_an_old_disk(scenario):
    run = scenario(nodes=3)
    voter = run.leader()
    disk = run.cluster.directory / f"node{voter}/data"
    shutil.copytree(disk, run.folder / "old-disk")

    bystander = run.witness(voter)  # its crash and return are what the old disk does not know
    run.crash(bystander)
    run.restart(bystander)
    run.rejoin(bystander)
    run.await_voters()

    run.crash(voter)
    shutil.rmtree(disk)
    shutil.copytree(run.folder / "old-disk", disk)
    run.restart(voter)
    run.rejoin(voter)
    other = depend_on(run, voter)
    run.verdict(killed={voter, bystander, other})


def test_a_voters_disk_fills(scenario):
    run = scenario(nodes=3)
    voter = run.leader()
    run.crash(voter)
    # The small disk is mounted for the new agent alone.
    script = 'mount -t tmpfs -o size=8m tmpfs "$1/node$2/data" && exec "$0" drill --dir "$1" restart "$2"'
    arguments = [BIN / "keyspan", run.cluster.directory, str(voter)]
    subprocess.run(["unshare", "--mount", "sh", "-c", script, *arguments], check=True, timeout=90)
    run.rejoin(voter)
    run.await_voters()

    filler = Path(f"/proc/{run.pid(voter, 'agent')}/cwd/data/filler")
    run.note("disturb", voter)
    with pytest.raises(OSError) as full:
        filler.write_bytes(bytes(9 << 20))
    assert full.value.errno == errno.ENOSPC

    # The council now has only the full voter to make a majority with, and much to write.
    other = depend_on(run, voter)
    run.work(6)
    filler.unlink()
    run.verdict(killed=[voter, other])
    assert "No space left" in (run.cluster.directory / f"node{voter}/log").read_text()
