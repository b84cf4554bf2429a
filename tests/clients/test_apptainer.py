"""An ordinary user's `apptainer exec`, of a container with an old glibc."""

import tempfile
from pathlib import Path

import pytest
from old_program import check_sum, make_container

BIND = ["--bind", "/run/keyspan"]


@pytest.fixture(scope="module")
def apptainer():
    """Gives the command that runs the program in the container. The build's folder may be closed to the user."""
    with tempfile.TemporaryDirectory(prefix="keyspan-test-") as name:
        folder = Path(name)
        program, image = make_container(folder)
        user = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "env", "--chdir=/tmp", "HOME=/tmp"]
        yield lambda *options: [*user, program, "--silent", "exec", *options, image, "/program"]


@pytest.mark.parametrize("options", [[], ["--contain"], ["--cleanenv", "--env", "LD_PRELOAD=/run/keyspan/libkeyspan.so"]], ids=str)
def test_one_bind_mount_is_enough(cluster, key, apptainer, options):
    check_sum(cluster, key, apptainer(*BIND, *options), "2.17")


def test_without_the_environment_it_is_traced(cluster, key, apptainer):
    check_sum(cluster, key, apptainer(*BIND, "--cleanenv"), "2.17", traced=True)


def test_without_the_mount_it_is_told(cluster, key, apptainer):
    done = cluster.run(0, [*apptainer(), key, 1], check=False, input="")
    assert done.returncode == 125 and "A container must bind-mount" in done.stderr
