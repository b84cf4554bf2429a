import ctypes
import subprocess

import pytest
from jobs import SpreadCluster
from weather import Weather


@pytest.fixture(scope="session", autouse=True)
def steady_mounts():
    """A job that keeps a mount which another test has since removed would count as having one of its own."""
    assert ctypes.CDLL(None).unshare(0x20000) == 0  # CLONE_NEWNS
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


@pytest.fixture(scope="module")
def cluster():
    with SpreadCluster(nodes=4) as made:
        yield made


@pytest.fixture(scope="module")
def delayed():
    with SpreadCluster(nodes=4) as made, Weather(made, "--delay-ms=1"):
        yield made


@pytest.fixture
def folder(tmp_path, monkeypatch):
    """The current one, open to all. Its ./worker is Python."""
    for each in (tmp_path, tmp_path.parent):
        each.chmod(0o777)
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("SLURM_JOB_NODELIST", raising=False)
    (tmp_path / "worker").symlink_to("/usr/bin/python3")
    return tmp_path


@pytest.fixture
def small_disk(folder):
    """./small holds 12 KB."""
    subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "-o", "size=12k", "none", folder / "small"], check=True)
    yield
    subprocess.run(["umount", "--lazy", folder / "small"], check=True)
