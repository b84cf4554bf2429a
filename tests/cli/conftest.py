import tempfile
from pathlib import Path

import pytest
from support import LoneNode


@pytest.fixture
def folder():
    """A temporary folder that every user can reach."""
    with tempfile.TemporaryDirectory(prefix="keyspan-") as name:
        Path(name).chmod(0o755)
        yield Path(name)


@pytest.fixture
def node(folder):
    with LoneNode(folder / "run") as lone:
        yield lone
    assert not list((folder / "run/cgroups").iterdir()), "a cgroup was left behind"
