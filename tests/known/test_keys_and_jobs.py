"""Open bugs in keys, launchers and spread workers. Each test states what should hold, and is expected to fail."""

import os

import pytest
from localcluster import LocalCluster, eventually
from support import comes_true
from test_known_issues import known
from test_launchers import parent_of
from test_slurm_scripts import exists, slurm  # noqa: F401 (a fixture)

FTOK = ["perl", "-MIPC::SysV=ftok", "-e"]


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(4) as local:
        yield local


def key_after(cluster, nodes):
    """The nodes' files have different inode numbers."""
    script = "open F, '>', qq(/dev/shm/$_) for reverse 0 .. shift; print ftok('/dev/shm/0', 1)"
    return [cluster.run(node, [*FTOK, script, node]).stdout for node in nodes][-1]


@known("keys-change-after-restart")
def test_a_paths_key_does_not_depend_on_which_machine_asks_first_after_a_start():
    with LocalCluster(3) as first, LocalCluster(3) as second:
        assert key_after(first, [0, 1]) == key_after(second, [1, 0])


@known("long-path-keys-differ")
def test_two_machines_get_one_key_for_a_very_long_path_that_they_may_not_read(cluster):
    script = "mkdir qq(/dev/shm/other$_) for 1 .. shift; for ('/dev/shm', ('a' x 200) x 23) { mkdir; chdir $_ or die } chmod 0300, '..'; print ftok('.', 1)"
    command = ["setpriv", "--reuid=61001", "--regid=61001", "--clear-groups", *FTOK, script]
    assert cluster.run(0, [*command, 0]).stdout == cluster.run(1, [*command, 1]).stdout


@known("user-chooses-ftok-key")
def test_a_users_links_on_other_machines_do_not_choose_the_key_of_roots_file(cluster):
    user = ["setpriv", "--reuid=61001", "--regid=61001", "--clear-groups"]
    plant = "open F, '>/dev/shm/own'; link '/dev/shm/own', '/dev/shm/job' or die; ftok('/dev/shm/job', 1); print ftok('/dev/shm/own', 1)"
    chosen = [cluster.run(node, [*user, *FTOK, plant]).stdout for node in (1, 2)]
    assert cluster.run(0, [*FTOK, "open F, '>', qq(/dev/shm/$_) for 1 .. 99, 'job'; print ftok('/dev/shm/job', 1)"]).stdout not in chosen


@known("salloc-splits-job")
def test_a_master_that_salloc_starts_inside_keyspan_is_in_its_workers_space(cluster):
    cluster.keyspan("space", "create", "slurm:7", "--node", 0)
    cluster.run(0, ["env", "SLURM_JOB_ID=7", "perl", "-e", "msgget(7, 01600) // die"])
    task = os.environ | {"SLURM_JOB_ID": "7", "KEYSPAN_SPACE": "slurm:7"}
    assert cluster.run(1, ["perl", "-e", "print defined msgget(7, 0)"], env=task).stdout == "1"


@known("slurm-space-stays")
def test_a_jobs_space_goes_when_its_only_machine_reboots(cluster, slurm):
    slurm("prolog", 3, 8)
    eventually(lambda: exists(cluster, "slurm:8"))
    cluster.drill("restart", 3)
    eventually(lambda: cluster.run(3, ["true"], check=False).returncode == 0)
    assert comes_true(lambda: not exists(cluster, "slurm:8"), 2)


@known("ranks-parents-differ")
def test_the_ranks_of_an_unknown_launcher_have_one_parent(cluster):
    assert parent_of(cluster, 0, "OWN_RANK=0") == parent_of(cluster, 1, "OWN_RANK=1")
