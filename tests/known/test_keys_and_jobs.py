"""Open bugs in keys, launchers and spread workers. Each test states what should hold, and is expected to fail."""

import pytest
from localcluster import LocalCluster, eventually
from support import comes_true
from test_known_issues import known
from test_slurm_scripts import exists, slurm  # noqa: F401 (a fixture)

FTOK = ["perl", "-MIPC::SysV=ftok", "-e"]


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(4) as local:
        yield local


@known("user-chooses-ftok-key")
def test_a_users_links_on_other_machines_do_not_choose_the_key_of_roots_file(cluster):
    user = ["setpriv", "--reuid=61001", "--regid=61001", "--clear-groups"]
    plant = "open F, '>/dev/shm/own'; link '/dev/shm/own', '/dev/shm/job' or die; ftok('/dev/shm/job', 1); print ftok('/dev/shm/own', 1)"
    chosen = [cluster.run(node, [*user, *FTOK, plant]).stdout for node in (1, 2)]
    assert cluster.run(0, [*FTOK, "open F, '>', qq(/dev/shm/$_) for 1 .. 99, 'job'; print ftok('/dev/shm/job', 1)"]).stdout not in chosen


@known("slurm-space-stays")
def test_a_jobs_space_goes_when_its_only_machine_reboots(cluster, slurm):
    slurm("prolog", 3, 8)
    eventually(lambda: exists(cluster, "slurm:8"))
    cluster.drill("restart", 3)
    eventually(lambda: cluster.run(3, ["true"], check=False).returncode == 0)
    assert comes_true(lambda: not exists(cluster, "slurm:8"), 2)
